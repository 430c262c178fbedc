# N1040: a directory from backups of different ages can ignore the fleet's map

Status: open

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** A loss was accepted after the backups. The directory was restored while the fleet was off, and the node with the newest backup died before the fleet started. Mail flowed, but `declare-lost` and `pass rotate` exited 4 until that node ran, in three runs of three. f7eec8b does right.

**Cause.** K4's fix. By reading, `hear` in the agent's `progress.rs` stamps a peer's old record with the present time. No fix has been tried.

**Test.** `regressions/operator/backups_of_different_ages`.
