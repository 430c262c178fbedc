# An admin who only posts shuts nobody out

Status: partly fixed

**The wait before a post, described below, is held back.** Only the one before a change is in force. With it, each `send` by an admin took about 1.6 s, probably from the random gap between a read and a send to one swarm. `device/closed_group_loses_last_posts` then outran its alarm. Second readers rejected both a longer alarm and another author for its posts, until the changed script is seen to fail on its own bug. The code is `sender/briefing.rs` in 2e97ded8. `open_n1854_…` shows what is left.

**Found by** the tester of groups (a model). After a member's sign-out the admin ran `send`, `group remove` and `send`. The signed-out device read both posts.

**Cause.** Those commands did not read the admin's mailbox, where the notice waits. `send` did not read the staff's book either, so a revoked colleague read on in the same way.

**Fix.** An admin's post waits until the device has read its own mailbox to the end, and the book. From there the waits for the lock and the new key existed already. A device that follows its mail does not wait.
A change to the group reads the mailbox beside the record.

Each wait has a bound, or the loss of the admin's own swarm would stop their posts: 10 s with no mail coming, and 3 s in all for an urgent post or a change.
The first version also read the mailbox before the records that a registrar makes unasked. That was needless, and upset the order which a test of roll calls relies on.

**Cost.** A round trip and a fetch before each batch of an admin's posts, on a device that does not follow. After a long absence, a post that is not urgent waits for the text of the whole backlog.
The fetch and the post are close in time, which may tell a node that sees both whose mailbox is an admin's. That was not measured.

**Left.** What goes when a bound runs out can still reach the device.

**Tests.** `shut_out::an_admin_who_only_posts_…` and `an_admin_whose_own_swarm_is_down_still_posts` in the simulator's `staff` tests. `groups/admin_who_only_posts_keeps_thief_in` had been expected to fail.
`claims::an_invitation_that_nobody_stands_for_…` had a thief post without reading. It now hands the same sealed post to the swarm, and checks what it did before.
