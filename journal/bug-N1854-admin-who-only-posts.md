# An admin who only posts shuts nobody out

Status: open

**Found by** the tester of groups (a model). After a member's sign-out the admin ran `send`, `group remove` and `send`. The signed-out device read both posts.

**Cause.** Those commands do not read the admin's mailbox, where the notice waits. The first `fetch` or `sync` ends it.

**Design.** The sender asks `Reader::freshen_one` for the worker's own mailbox before an admin's post, as the keeper does before a handover. From there the waits for the lock and the new key exist already.
It needs a bound, or the loss of the admin's own swarm would stop their posts, roll calls too. It also puts a read of that mailbox just before each post, which must be checked against what timing tells a node.

**Test.** `groups/admin_who_only_posts_keeps_thief_in` is expected to fail.
