# `sync` could end before posts that it had just freed

Status: fixed

**Found by** a developer working on links (a model). In one schedule of the simulator, a post stayed refused though its group was in order again.

**Cause.** A held post counts as settled, and nothing took that back when the record came.

**Fix.** When a group stops waiting for others, its posts count as unsettled.

**Test.** `trust::members_refuse_a_former_admins_fork_until_…` in the simulator's tests of groups. It showed the fault only under that schedule. `a_post_that_was_held_counts_as_untried_once_its_group_is_in_order` shows it every time.
