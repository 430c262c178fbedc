# N2802: a sound member that had missed a reboot emptied itself

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The fix of [N2705](N2705-compaction-hides-a-later-log.md) caused it.

**How it showed.** With two members dead, a third returned on its sound disk. Every shard then refused reads and sends.

**Cause.** It set its log aside to be checked, and with it went its vote and standing.

**Fix.** The leader's snapshot has the shard's epochs, so the member first compares those with its own last mail. After a plain reboot it takes the snapshot as before.
Linking the files aside was rejected on paper: after a crash, the running log and the one being read would share them.

**Test.** `known/returning_member_empties_itself`.
