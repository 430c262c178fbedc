# A revision of a message that has gone from its sender's device forgets its timer and urgency

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

An urgent alert with a timer of 3 s disappeared from its sender's device, and the conversation's timer was turned off. `send --id --revise` then sent a correction that was neither urgent nor timed.

**Cause.** A revision took both from the versions that were still on the device. Deleting only a message's file lost its urgency too.

**Fix.** The record of what an ID stands for keeps both, from the moment of the deletion. That record already outlasts its message and goes into backups, so a table of its own was not needed. Records from before the fix read as neither urgent nor timed.
A repeat of the same words with `--revise` takes both as well, since it reaches a reader who has missed them.

**Limit.** A group's post that another of the worker's devices wrote leaves no such record. If only a later version of it was urgent or timed, and that version has been deleted, the next follows the versions that are left.

**Test.** `a_revision_keeps_the_timer_and_urgency_of_versions_that_have_been_deleted` and `a_correction_is_urgent_though_its_messages_file_has_been_deleted`. Both failed before the fix.
