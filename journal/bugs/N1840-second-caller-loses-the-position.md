# N1840: answering one caller erased another's note and position

Status: fixed

**Found by** the tester of staff (a model), on real processes.

**How it showed.** With two calls open, a call for help was saved for both, but one board had no note or position.

**Cause.** Calls that were answered together are answered again together, so that one "safe" ends them all. The other callers got a bare answer, which replaced the one with details.

**Fix.** Each other caller is sent again what they were last told. Sending them nothing was the first idea, but their answer would keep its old time, and "safe" would then miss it.

**Test.** `a_call_for_help_to_one_caller_leaves_another_the_note_that_they_were_given`, in the simulator's `staff` tests.

**Cost, and what is left.** No more requests than before.
