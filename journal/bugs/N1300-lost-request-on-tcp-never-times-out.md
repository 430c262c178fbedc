# A request that was lost on TCP never timed out

Status: fixed

**Found** in [the fourth run of the whole fleet](../decisions/testing/whole-fleet.md). One worker of 60,000 had a photo's preview, and for nine minutes never its parts, though later photos came. The swarm had them all along.
The clue was one of its polls, which waited 30 s with no timeout. That run did not record that its link was TCP, but the simulator shows the same there.

**Cause.** A request that is lost while other mail comes passes for a download that stands still. No read times out while its link is in doubt, and a long doubt starts every read's timer again.
On TCP each doubt is long, if the round trip is, or if an earlier standstill cost a dial. The guard answered the probe, the timer started again, and the next doubt began before it ran out.
A real guard gives an onion up after 30 s, but the lab's failing guard had never seen this one.

**Fix.** On TCP only one standstill counts for a read that nothing else has explained since.

**Test.** `stalls::a_request_that_is_lost_behind_a_download_on_tcp_is_made_again`. Without the fix neither case ends in five minutes.
