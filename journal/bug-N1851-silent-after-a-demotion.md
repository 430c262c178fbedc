# N1851: a board called people silent who could not answer (partly fixed)

**Found by** a reading of the limits that the manual states.

**How it showed.** Members who fetch an order after its caller's demotion see only an urgent post, and the board gave them as silent, with no remark.

**Cause.** A post starts a call only if its author is an admin when it arrives.

**Fix.** A board with anybody silent is `incomplete` while its caller is no admin. Expired mail already had that effect.

**Test.** `a_former_admins_board_is_incomplete_while_anybody_is_silent`, in the simulator's `staff` tests. `open_n1851_…` there is expected to fail.

**Cost, and what is left.** Those members still cannot answer. That takes judging a post by who was an admin when it was saved, which was not tried. A caller who is made an admin again loses the remark.
