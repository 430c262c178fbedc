# A closed group's last posts were lost beside a slow follower

Status: fixed

**Found by** the tester of clients (a model). One process fetched the closing record while another, on a slow link, was still being sent an old end of
the mailbox. The posts in between were never fetched.

**Cause.** Any end page marked a closed group as read out, whichever record its stream had been opened under.

**Fix.** A group is read out only when the cursor has reached the post at which the swarm says that the closing record came into force.

**Test.** `standing::an_end_page_from_before_a_close_does_not_end_the_reading` in the simulator's tests of groups, seen to fail without the fix.
It [replaces a script](../decisions/testing/fewer-slow-scripts.md) of 400 s.
