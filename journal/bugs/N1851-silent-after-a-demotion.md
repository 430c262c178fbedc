# N1851: a board called people silent who could not answer

Status: fixed

**Found by** a reading of the limits that the manual states.

**How it showed.** Members who fetch an order after its caller's demotion see only an urgent post, and the board gave them as silent, with no remark.

**Cause.** A post starts a call only if its author is an admin when it arrives.

**Fix.** The swarm says under which record each post was stored. A post starts a call if its author's first change after that record is a demotion, and they are still a member. One who was removed may be a thief, so their order is not put on top. Also, a board with anybody silent is `incomplete` while its caller is no admin. Expired mail already had that effect.

**Test.** `a_call_can_be_answered_after_its_callers_demotion_and_none_can_be_made` and `a_former_admins_board_is_incomplete_while_anybody_is_silent`, in the simulator's `staff` tests.

**Cost.** The group's record is opened for each order whose author is no admin.
