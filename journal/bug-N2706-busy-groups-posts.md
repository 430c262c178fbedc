# N2706: a hand-over discarded the posts of a group that had changed over 64 times

Status: partly fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** A post was saved, and 70 people joined. A member that returned after a loss handed over a text, but not the post.

**Cause.** A record need list only 64 ancestors, and the leader took an unlisted one for a rival.

**Fix.** The member also names that record's posting key. If it is still in force, every member can open the post, and the leader takes it.

If the keys have changed too, the post is still passed over, as one for a rival record is. The record no longer has the old key, so a reader who was away could not open it,
and it would [block its author's resend](bug-N2520-late-hand-over-loses-post.md).

**Test.** `known/busy_groups_posts_are_not_handed_over`. `known/rekeyed_busy_groups_posts` is expected to fail.
