# N661: an admin's `group join --wait` exited 0 before their word had left the device

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `new-history`, a restored admin did as the warning said. Every member's posts went on waiting until that admin's next `sync`.

**Cause and fix.** The same as [N633's](N633-join-succeeds-when-removed.md): the command now waits for the group's record, and for what the device then has to write.

**Tests.** `an_admins_word_after_a_loss_has_left_by_the_time_that_join_ends`, and `regressions/operator/admins_join_waits_for_nothing`.
