# N442: somebody who was removed before their 0.1.0 group had moved was never told

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** An admin upgraded, and removed a member before their first `sync`. That member's group stayed active for good, and their posts waited for an
admin who had long connected. `group remove --wait` also exited 4 on a healthy network.

**Cause.** The first record left them out, so they got neither an invitation nor a notice. And the command did not read the mailboxes that the move waits for.

**Fix.** The founder sends `Removed` to any member from 0.1.0 whom they remove, which costs one notice. A command that waits for such a group fetches first.

**Test.** `upgrade::somebody_who_is_removed_before_their_group_has_moved_is_told` in the tests of the worker's commands.
