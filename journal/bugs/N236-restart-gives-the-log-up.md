# A restart set a log aside again that had been taken back

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). The founder came back with an empty disk, and the other survivor took its log back and restarted. The next `accept-loss` went on from a part-filled copy.

**Cause.** A superseded log resisted a part-filled copy only if a holder was lost, or by a flag that was kept in memory.

**Fix.** It always does. **Cost.** None known.

**Tests.** `a_log_that_was_taken_back_outlasts_a_restart` in `swarmpost-sim/tests/directory_recovery.rs`, and `regressions/operator/restarted_survivor_gives_its_log_up`. Both failed without the fix.
