# `fetch` exited 0 without a post for a member who was added again

Status: fixed

**Found by** the tester of groups (a model). The group's swarm was down, and the member's own was up.

**Cause.** Only a member's unopened record held up a fetch, and the device still took its owner for removed.

**Fix.** `Tracker::is_unsure` says that a seat has been heard of and not tried, whatever the standing. Until it has been, `fetch` and `sync` are not
done.

**Test.** `standing::a_fetch_is_not_done_while_a_former_members_invitation_is_untried` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `groups/readded_fetch_says_nothing_new`.
