# N1040: a directory from backups of different ages can ignore the fleet's map

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** A loss was accepted after the backups. The directory was restored while the fleet was off, and the node with the newest backup died before the fleet started. Mail flowed, but `declare-lost` and `pass rotate` exited 4 until that node ran, in three runs of three. f7eec8b does right.

**Cause.** K4's fix. A directory node stamped a peer's record with the present time, though that record came from a backup. So the old history seemed to have gone on after the loss.

**Fix.** Directory nodes pass the times on with the record, in a frame of its own (`Record`). Only a member's own word is stamped with the present time.

**Cost.** A few bytes for each shard. A directory node of an earlier build does not read the new frame.

**Tests.** `directory_backups_of_different_ages_…`, in the simulator's schedules, and `regressions/operator/backups_of_different_ages`.
