# N1145: `group move-posts` went round the proxy

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** With a proxy set and a follower that had none, `send` was refused, but `move-posts` exited 0 and the follower sent the post directly.

**Cause.** A write was refused only if it made the outbox longer, and a move takes out as many as it puts in.

**Fix.** Every message that is new to the outbox, or is now for another mailbox, counts.

**Cost.** In that state each write lists the outbox twice.

**Test.** `regressions/groups/moved_posts_go_round_proxy`.
