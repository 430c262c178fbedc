# N6044: a call for help missed an open call that was answered long ago

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A member had said "safe" eight days before, and that order had since been corrected. They asked another caller for help, and the first board said "has it".

**Cause.** A call with an answer was reached only if that answer was under a week old.

**Fix.** It is also reached if it is open again, both when the answer is given and when another device's call for help arrives later.

**Test.** `calls_for_help::a_call_for_help_goes_to_a_call_that_was_answered_long_ago_and_is_open_again`.
