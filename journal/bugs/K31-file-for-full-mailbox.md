# A file for a full mailbox resumed after four minutes

Status: partly fixed

**Known** from the documents' caveats.

**Cause.** Only sending a whole part showed whether there was room, and the budget pays for one in three minutes.

**Fix.** A leader declines a probe for missing parts if its disk is full, or if the parts before the last one named could not fit. A refused upload watches with such probes, and sends a part once one is answered.

**Cost.** A probe may now be answered `MailboxFull` or `DiskFull`, which earlier clients take as they take any refusal.

A probe cannot say how short a last part is, so such a part passed the probe and was then refused, once in three minutes. A leader now stores whatever part its probe would pass.
The file's head is refused instead, and that is tried each minute. So a full mailbox also takes the one part of a file under 32 KiB, within its bound on unclaimed parts.

**Left.** Saturated relays still give no push-back. A guard was made to say `Busy` once 1,024 onions had waited a second. But it cannot tell its own lag from one slow swarm's, so three links
with 512 slow requests each had every other worker pushed back. A lower limit on all unanswered onions had [lost a fifth of the rate, and shortened no wait](../decisions/relays/push-back.md). Neither was kept.
A third try counted links, and said `Busy` only once 1,024 of them had waited a second and nothing had been answered promptly in that time. It passed the test below. But one invited device with 1,028 links,
and a silent request on each, then had another worker refused 20 s later: once all are refused, no prompt answer can end it. It was undone.

Guards [now do push back](../decisions/relays/overload.md). What is left is that a starved one does so late, and that a swamped member saves less and recovers slowly.

**Promises.** These are missed targets for speed, and break none. The reads that wait for over five seconds are [K30](K30-hot-group-posts-late.md). No new attempt was made in 0.6.0.

**Tests.** `uploads::a_probe_for_missing_parts_…` in the member, and `reaching::resuming::texts_and_files_go_…` and `a_file_of_which_only_the_last_part_…` in the simulator. `open_k31_…` in the member is expected to fail, and shows the slow recovery. The lost rate needs real CPU, and only `swarmpost-lab surge` shows it.
