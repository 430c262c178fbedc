# A card that lacked its first letter was passed over in silence

Status: fixed

**Found by** the tester of field use (a model). `admit` exited 0, with 16 of 17 cards reported.

**Cause.** Whatever stood before the first whole prefix was taken for a heading.

**Fix.** A run of 32 letters of the cards' alphabet there is refused, as a card that lacks its start.

**Test.** `a_first_card_that_lacks_its_start_is_not_passed_over`, in the operator's tests.
