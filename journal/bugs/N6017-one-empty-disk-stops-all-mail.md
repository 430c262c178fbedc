# N6017: one member that returned on an empty disk stopped all mail for a minute

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** With 960 shards on disks of 100 fsyncs a second, sends waited 35 to 74 s though four members were sound.

**Cause.** Every leader appended two incarnations for the empty member in the same moment. That was about 5,000 fsyncs on each sound disk, and mail's fsyncs queued behind them.

**Fix.** A leader ignores a member that needs an incarnation until it has one of that member's [slots](../decisions/storage/slots.md), and keeps the slot until the member is current. In the same case no send now waited half a second.

**Guessed wrong.** The first idea was to go on counting the member's acknowledgments, and put off only its incarnation. A resumed member would then have counted under an incarnation that a backup of it also holds. Lost replies are known to be safe, so the replies are dropped instead.

**Test.** `many_shards::mail_goes_on_while_a_member_is_killed_and_then_refilled`. Without the fix a send waited 37 s.
