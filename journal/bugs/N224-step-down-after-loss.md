# After a loss, stepping down overtook an announcement

Status: fixed

**Found by** the tester of the fixes to groups (a model). The post waited for the admins, and its author was then no admin.

**Cause.** Stepping down waited only for posts that were free to go.

**Fix.** It is held for its author to confirm, so that their word can be given and the post can go.

**Test.** `losses::stepping_down_does_not_overtake_an_announcement_that_waits_for_the_admins` in the simulator's tests of groups, seen to fail without
the fix. On real processes: `groups/step_down_after_loss_strands_post`.
