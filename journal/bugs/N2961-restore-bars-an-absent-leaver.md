# N2961: a retiring member that was off at a restore was barred with the later mail

Status: fixed

**Found by** a reader of the code (a model), and shown on real processes. The member was retiring in the backup. The restored directory ended that retirement unasked, and six of six saved texts never came.

**Cause.** The backup's roster said that the member owed no mail. Only `accept-loss` [changed that note](N2741-lost-in-mid-retirement.md) for a node that was away.

**Fix.** The roster marks each storage node that is away when the whole directory restarts or a new history begins. One that is lost, and not retiring, is marked when it returns. Waiting for `new-history` would be too late, since the retirement can end first.
The mark outweighs any earlier report. It stays until each of the node's logs is current, set aside or deleted, since a node that has just returned does not know yet what it owes.

**Cost.** The directory cannot tell a restart from a restore. So a retiring node that dies for good in a power cut of the whole directory must be evicted.

**Not changed.** Retiring a node that is already lost gives its disk up, [unless it had begun a hand-over](N3041-retire-bars-a-lost-node-in-mid-hand-over.md). That is how dead machines are removed, and the guide now says so.

**Tests.** `regressions/operator/restore_bars_an_absent_leaver`, which failed without the fix, and `a_leaver_that_is_away_at_a_restore_…` in `swarmpost-directory`.
