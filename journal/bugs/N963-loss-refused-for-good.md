# N963: after a new history's founder is lost, `accept-loss` can be refused for good

Status: fixed

**Found by** the simulator: seed 81343 at 24e70dd, the only failure of 6,000. At f7eec8b that seed has another schedule, and passes.

**How it showed.** The founder was wiped, and the other survivor restarted. It stayed catching up, with no voters and at index 0, and `accept-loss` kept answering that a copy of the shard was being opened.

**Cause.** The survivor took its old log back, and set it aside again on any word from a member that the founder had filled, though that one could lead nothing.
Since [N990](N990-log-taken-back-is-forgotten.md)'s fix it then took the log back once more, every 5 s, and so never reported a settled copy.

**Fix.** While the new history lacks voters, a log that was taken back gives way only to a leader, or to a request for its entries. It costs nothing.

**Tests.** `a_log_that_was_taken_back_gives_way_to_a_leader_…` in `swarmpost-replica`, and `a_loss_is_accepted_after_the_founder_is_wiped`, which runs that seed. Both failed without the fix.
