# N4142: a post that was moved before the list had come lost its timer

Status: fixed

**Found by** an earlier tester (a model), as an untried lead.

**Cause.** A new device gives its early mail the timers that the list then brings. That replaced the moved post's own timer with its new group's.

**Fix.** `group move-posts` asks for a sync first on such a device. Keeping the shorter timer would not have been enough, since the old group's timer may be unknown too.

**Test.** `posters::a_post_that_is_moved_before_the_list_…`.
