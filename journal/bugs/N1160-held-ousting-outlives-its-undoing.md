# N1160: a removal that was held for an admin's word outlived a later addition

Status: fixed

**Found by** the developer who fixed N1021 (a model), who looked for the same mistake elsewhere.

**How it showed.** After a loss, an admin queued another's demotion, and then their promotion. The demotion was held, since that admin had not vouched, and stayed held.
Confirming it did the opposite of what had last been asked.

**Cause.** `mark_change` took the change out of the queue without regard to what followed it.

**Fix.** What is held is carried through the rest of the queue, as for N1021. It costs nothing.

**Test.** `vouching::a_demotion_that_waits_for_an_admins_word_is_taken_back_by_a_later_promotion` in the simulator's tests of groups, seen to fail without the fix.
