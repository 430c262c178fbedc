# N2700: a hand-over before `new-history` discarded its posts

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes. The tester of the operator's tools found it too, as N2749.

**How it showed.** Every node but one was restored. That one handed over 6 of 6 texts and 0 of 6 posts, and called itself done.

**Cause.** Posts waited for their records for half a retention after the last known loss, and none was known yet. A member that returned later than that got no wait either.

**Fix.** The leader always answers `Stale`. The member gives up one retention after its own first offer, and [keeps that time on its disk](N2743-restart-discards-waiting-posts.md).

**Cost.** A group that never comes back holds up that member's retirement for 14 days, and not 7.

**Test.** `known/late_member_discards_posts_after_restore`.
