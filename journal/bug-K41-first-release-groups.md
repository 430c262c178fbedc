# A group from 0.1.0 is stuck if its admin never returns

Status: open

**Found by** an earlier issue and the documents' caveats. Its members' posts wait for good, and newcomers to a group that has moved cannot read the
posts that 0.1.0 stored.

**Cause.** Those groups had one admin, and the new mailbox is derived from that admin's key. Nobody else can sign its first record, or knows all the
members of a large group.

**What was weighed.** Letting a member carry the group over would let any member, or a removed one who kept the keys, choose who is in it. No fix was
built. Members can make a new group and `group move-posts` to it, which loses nothing.

**Test.** `upgrade::released_groups_move_whole_with_their_waiting_and_queued_posts` shows the posts that wait, and that way out.
