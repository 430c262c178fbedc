# N2400: a hand-over threw away posts whose group's record was not back

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** A member returned after `accept-loss`, before any device had put its groups' records back. Its texts arrived, 6 of 6 posts never did, and its logs were marked as handed over.

**Cause.** The leader passed over a post unless its very record was in force, and that counted as done.

**Fix.** The member keeps such posts back, hands over the rest, and offers them again until the record is back. A descendant of that record will do, since an admin's `group vouch` soon makes one.
Half a retention after the loss, the leader [passes over them](N2520-late-hand-over-loses-post.md). A longer wait would let a member that restarts revive mail which it had handed over, and which has expired since.

Storing them at once was rejected on paper. If an earlier record came back first, a reader would pass posts that it could not yet open, and their authors' resends would count as repeats.

**Cost.** The log stays open and unmarked meanwhile. Each try logs one small entry for each such group, and tries slow down to one in ten minutes.

**What stays lost.** A post under a record that has lost to a rival or is not back by then, and a file whose parts are gone. Their authors send those again.

**Tests.** `regressions/known/hand_over_discards_posts`, and `a_member_that_returns_before_a_groups_record_…` in the simulator.
