# N821: a monitor's alarm for a restore never cleared

Status: fixed

**Found by** a tester (a model), who was asked to break [N655's fix](N655-restore-outruns-the-seen-map.md).

**How it showed.** It stayed after a `new-history` from a clock that was half an hour slow, and after nodes that had been started on the wrong disks got their own back.

**Cause.** The finding was latched as a version, made from the time, that only a new history was meant to reach.

**Fix.** The finding lasts until the history of maps changes, whatever its number. With no latch at all, revoking the lost pass again made the status Healthy. Ending it in the second case [was wrong](N943-own-disks-after-wrong-ones.md).

**Tests.** `the_alarm_for_a_restore_outlasts_…`, in the operator's tests, and `regressions/operator/restore_alarm_outlasts_new_history`.
