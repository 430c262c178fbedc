# N622: a queued post that `repair` had kept was thrown away by the next `sync`

Status: fixed

**Found by** the tester of groups (a model), by zeroing pages of `mail.db`.

**How it showed.** The group's row and its conversation were lost. `sync` failed the post as damaged, though it got the group back.

**Cause.** A queue with neither row was taken for a person's, and a post cannot be sealed for one.

**Fix.** The [note of lost groups](N620-repair-forgets-a-removal.md) holds such a post until its group is back.

**Tests.** `mending::a_members_queued_post_outlives_its_groups_rows`, and `regressions/groups/repair_fails_intact_post`.
