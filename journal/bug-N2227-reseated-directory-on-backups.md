# N2227: a directory that went to its reserves has no leader on earlier backups

Status: open

**Found by** the second tester of the fixes (a model).

**How it shows.** The advice of the status changes nothing. A second `accept-loss directory` mends it.

**Cause.** Not traced. The voters of the restored log are probably the old signers.

**A fix to try.** Have the status advise that command.

**Test.** `regressions/operator/reseated_directory_stays_dead_on_backup`, expected to fail.
