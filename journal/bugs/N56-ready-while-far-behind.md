# A member that was far behind counted as ready

Status: fixed

**Found by** the tester of the core (a model). After a kill, `node ready` said yes with 2 of 101 MB. Two others were stopped, as `ok-to-stop` allowed, and a send waited 38 s.

**Cause.** A copy was reported as current if its vote could be trusted, which the watermark vouches for through a kill. Nothing compared its log with the leader's.

**Fix.** `group/lag.rs`: a copy is current only once it has heard a leader, and while it receives each entry within 2 s of hearing that it is committed. Just after a break it must have them all. `/readyz`, `node ready`, `ok-to-stop` and the status all go by that one report, and so do directory nodes.

**Cost.** A node is ready later, by as long as it takes to catch up.

**Test.** `a_member_that_was_killed_or_cut_off_counts_only_once_it_has_caught_up`, in `swarmpost-sim/tests/directory_recovery.rs`.

**A connection that survives.** A member that had been paused or cut off first read what was queued for it, and seemed to keep up with that. The first test reset the connections, and so hid it.
Each frame echoes the receiver's clock, so a word that was sent over 2 s ago now counts for nothing. The test is `a_member_that_was_paused_on_connections_that_survive_…`, which failed before.
