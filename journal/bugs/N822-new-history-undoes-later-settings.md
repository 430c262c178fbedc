# N822: `new-history` undid settings that were made after the restore

Status: fixed

**Found by** a tester (a model), who was asked to break [N659's fix](N659-start-over-on-new-disks.md).

**Cause.** It put back all the settings of the map with the highest number, which is not the last that the operator made.

**Fix.** It only raises the retention and the mailboxes' size, and puts a DNS name back only where there is none. One of those two that was lowered after the restore is raised again, with a note.

**Tests.** `a_new_history_undoes_nothing_that_was_set_after_the_restore`, and `regressions/operator/new_history_undoes_later_settings`.
