# N2520: a late hand-over lost a post for good, though its author returned

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The fix of [N2400](N2400-hand-over-discards-posts.md) caused it.

**How it showed.** Half a retention after a loss, a reader passed a post that it could not open yet. The author's resend then counted as a repeat.

**Cause.** At the end of its wait for a record, the leader stored the post regardless.

**Fix.** It passes over the post, so that the author's resend works.

**Test.** `a_post_whose_record_stays_away_…`, in the simulator.
