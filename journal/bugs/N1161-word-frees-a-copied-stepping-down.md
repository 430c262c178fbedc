# N1161: `group vouch` on a copied home made a stepping down that had been given up

Status: fixed

**Found by** the tester of the fixes to groups (a model), by reading N221's fix.

**Cause.** That fix lets a stepping down go once the word that it waited for is given. A backup may hold one that its owner has since cancelled.

**Fix.** On a copy, such a question becomes one about an old change, which only `group confirm` answers. It costs nothing.

**Test.** `vouching::an_admins_word_frees_no_stepping_down_that_a_backup_has_brought_back` in the simulator's tests of groups, seen to fail without the fix.
