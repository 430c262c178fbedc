# N6072: expiry was counted from the wrong time

Status: fixed

**Found by** the testers of letters, of the courier and of the field (a model).

**How it showed.** A repeat, or a late answer by courier, hid an expiry. A clock that was put right called waiting mail expired. A cancelled `resend` ended resending for good.

**Cause.** The sender stamped a message with its own clock at each acknowledgment.

**Fix.** The date comes from the swarm's stub. A repeat keeps its first date unless the retention has passed, since a stub dates the newest letter of its request. Expiry asks the outbox, and not the last delivery's state.

**What was guessed wrong.** The swarm's date alone would have made a clock that is always fast say "expired" at once, and one that is always slow never. So the age is at most the time since the device wrote the message, and at least what the last date from any swarm shows.

**What is left.** A clock that jumps forward after the sending still says "expired" early.

**Test.** `revising::expiry_counts_from_when_the_swarm_stored_it`.
