# A group from 0.1.0 is stuck if its admin never returns

Status: fixed, but for a limit

**Found by** an earlier issue and the documents' caveats. Its members' posts wait for good, and newcomers to a group that has moved cannot read the
posts that 0.1.0 stored.

**Cause.** Those groups had one admin, and the new mailbox is derived from that admin's key. Nobody else can sign its first record, or knows all the
members of a large group.

**Why the posts must wait.** Take two networks. In one, the admin never returns. In the other, the admin moves the group, removes X, and loses the link for good before a
member's invitation leaves. That member sees the same in both: 0.2.0 and 0.3.0 write nothing to the old mailbox when they move a group, and only the admin can derive the new one's name.
So whatever its device does in the first, it does in the second. All that it could seal a post to is the old key, or the old list of members, and X has both. The others may have stopped reading
the old mailbox, too. So posting there, or letting a member carry the group over, breaks the promise about removals. Only a person can decide that: members can make a
new group and `group move-posts` to it, which loses nothing.

**The attempt for newcomers.** The founder sent the last epoch's `Welcome` before each later invitation. On the network that 0.1.0 left, a newcomer then read the old post. But the old mailbox has no
record, so its swarm takes a post from anybody with the old key. A member who had been removed since wrote one through the library, and the newcomer was shown it as the group's.
That is worse than the bug, so it was not kept. It would take a new notice that names where the old mailbox ends, and only admins from that time could send it. That was not built. The old posts expire after one retention period, which ends this half.

**Test.** `upgrade::released_groups_move_whole_with_their_waiting_and_queued_posts` shows the posts that wait, and the way out.

## The way out
A waiting post now says how to take the group on, and `group create --from` reads the output of `group members`. `upgrade::a_member_takes_a_group_of_the_first_release_on_…` takes the place of the open test.
The old group itself still waits, for the reason above, and above 200 members only its admin had the list.
