# N943: the status was Healthy once nodes had their own disks back, though workers were shut out

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** Every node ran on a backup for a while, and then on its own disk. A worker who had connected meanwhile could neither send nor fetch, and that spell's mail was gone.

**Cause.** [N821's fix](N821-restore-alarm-never-clears.md) ended the finding in that case, but it is a second restore.

**Fix.** The folder notes the history in which it saw the restore, and the finding lasts until a later one begins. So a start on the wrong disks now always takes `new-history`.

**Tests.** `the_alarm_for_a_restore_outlasts_…`, in the operator's tests, and `regressions/operator/right_disks_after_wrong_ones`.
