# N2223: giving the directory to its reserves looks like a loss of mail

Status: open

**Found by** the second tester of the fixes (a model).

**How it shows.** After `accept-loss directory`, readers are told of a loss, and posts wait for `group vouch`.

**Cause.** The fix of N1874 begins a history, which shards and workers take for a restore of every node. It stays, since the directory was otherwise dead for good.

**A fix to try.** Mark a history that only changes the signers.

**Test.** `regressions/operator/reserves_taking_over_stop_all_posts`, expected to fail.
