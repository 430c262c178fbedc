# N2227: a directory that went to its reserves has no leader on earlier backups

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it showed.** The advice of the status changed nothing. A second `accept-loss directory` mended it.

**Cause.** The voters of the restored log were the old signers, two of them dead. That the operator had given this log up was kept only in memory.

**Fix.** The signed map says when the signers were named, and a log's history says when it began. A node with an earlier log accepts its loss unasked, once every present signer answers and the fleet shows no newer map.
That also finishes a command that was cut short.

**Cost.** None.

**Test.** `regressions/operator/reseated_directory_stays_dead_on_backup`, which failed without the fix.
