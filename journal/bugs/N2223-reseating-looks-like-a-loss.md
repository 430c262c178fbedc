# N2223: giving the directory to its reserves looks like a loss of mail

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it showed.** After `accept-loss directory`, readers were told of a loss, and posts waited for `group vouch`.

**Cause.** The fix of N1874 begins a history, and one number said both whose signatures count and when everything was last restored.

**Fix.** Such a map also names the last real restore. Only the check of signatures goes by the history. Shards, their locks, the directory's record of progress, workers and the operator's status all go by `About::last_restore`.
So the command also no longer makes the directory forget how far each shard had got, or silences the status about a restore.

**Not chosen.** Having the signers endorse a handover to all the nodes in advance. That needs no history, but whoever raids the crowded site could then sign maps alone.

**Cost.** About 20 bytes in such a map, and feature level 6. A worker on 0.5.0 cannot read the mark, and is still told once that mail may be lost.

**Test.** `regressions/operator/reserves_taking_over_stop_all_posts`, which failed without the fix.
