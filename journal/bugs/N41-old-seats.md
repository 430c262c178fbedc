# Old seats pushed a restored member's present one out

Status: fixed

**Found by** the tester of groups (a model). A member who had held four seats restored after being given a fifth, and never got a post.

**Cause.** Seats from the worker's list counted against the four untried ones that a device keeps.

**Fix.** Seats that the worker has held do not count. If an invitation's seat is pushed out by others, no invitation is answered, so they come again.

**Test.** `standing::a_restored_member_finds_their_seat_among_many_past_ones` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/restored_member_locked_out`.
