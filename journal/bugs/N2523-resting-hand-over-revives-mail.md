# N2523: a member that was off while its posts waited handed expired mail over again

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The fix of [N2400](N2400-hand-over-discards-posts.md) caused it.

**How it showed.** The member was off for 1.5 retentions. 4 of 10 texts that it had handed over, and that had since been dropped, were then stored again.

**Cause.** Only its memory knew that all but the posts had been handed over.

**Fix.** It notes that in the log's folder. If it starts after the posts' wait is over, it offers nothing.

**Test.** `a_member_that_is_off_while_its_posts_wait_…`, in the simulator.
