# An admin's word was dropped if it came early

Status: fixed

**Found by** a developer working on groups (a model), from a tester's lead. Posts waited a week more, though every admin had vouched.

**Cause.** A restored device read the word before its list had named the group.

**Fix.** Up to 1,024 such words are kept. One that has expired was no fault: it is sent again weekly.

**Test.** `vouching::a_word_that_comes_before_a_restored_admin_knows_the_group_counts` in the simulator's tests of groups.
