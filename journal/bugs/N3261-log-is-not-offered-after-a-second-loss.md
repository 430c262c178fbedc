# N3261: a log that had been handed over was not offered after a second loss

Status: fixed

**Found by** a tester (a model), in the code. A developer (a model) repeated it in the simulator.

**How it showed.** A member returned after a loss and handed a text over. The swarm burnt again. The member's old log had the last copy, and it stayed there.

**Cause.** The mark `handed-over` held for good.

**Fix.** The leader answers each parcel with a stub, and the mark keeps its place. The member judges that as a sender would. If the map puts it in doubt, the member asks the leader for all the epochs, and if it is lost, removes the mark.
Offering the log again after every later loss was rejected on paper, since it would revive mail that had expired. So was trusting the map alone, whose list of epochs is abridged and may be behind.

**Cost, and what is left.** The mark is no longer empty, and earlier releases only look for its name. It stays empty, and holds for good, under a leader on 0.5.0 or on a full disk. While posts wait, the stub is only in memory. It can revive mail too: see [N3360](N3360-second-loss-revives-what-a-member-offered.md).
The lead also said that a hand-over repeats while no mark can be written. It does so once a minute. The leader passes over what it has, so that loses nothing, but can revive mail if the disk takes no file for a whole retention.

**Test.** `a_log_is_handed_over_again_after_a_second_loss_unless_its_mail_had_expired`, which failed before.
