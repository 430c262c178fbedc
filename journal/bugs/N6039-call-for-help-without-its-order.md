# N6039: a call for help was hidden on a device that lacked the order

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A coordinator restored a laptop after the order had expired. A member asked for help and was told that it was saved. The laptop fetched it and showed nothing. A poster's second device did the same if the poster had been moved to another team before it read the order.

**Cause.** The reply was recognised by its seal and stored, but only a post made a call, and every list goes by calls.

**Fix.** A call for help makes its call if there is none, whether it comes from the mailbox or in a copy. That call has no group and no posts. Its board lists those who have answered and says that it is incomplete. The order, or a backup, fills in the group.

**Cost.** A stored call may have no group. It cannot be corrected or closed from that device.

**What was guessed wrong.** The first idea was to mark such a call as partial, as a deleted board is. But an answer often overtakes its order on a new device, and that mark is never cleared, so the silent would have been hidden for good.

**What is left.** A call for help that 0.7.0 stored without a call cannot be found again, since its key is blinded. It shows when its sender repeats it or the order arrives.

**Test.** `calls_for_help::a_call_for_help_is_shown_on_…` (two tests), and `…_that_overtakes_its_order_hides_none_of_the_silent` for the trap.
