# N2706: a hand-over discards the posts of a group that has changed over 64 times

Status: open

**Found by** the tester of the nodes' core (a model), on real processes.

**How it shows.** A post is saved, and 70 people join. A member that returns after a loss hands over a text, but not the post. Its author can still send it again.

**Cause.** A record need list only 64 ancestors, and the leader takes an unlisted one for a rival.

**Tried.** The member also named that record's posting key, and the leader took the post if that key was still in force. In one run of the script the post still did not come, so this was undone. Why was not traced.

Taking every such post was rejected on paper. The record no longer has the old key, so a reader who was away could not open it, and it would [block its author's resend](bug-N2520-late-hand-over-loses-post.md).

**Test.** `known/busy_groups_posts_are_not_handed_over` is expected to fail.
