# N2222: one `group join` waives every later sign-out

Status: open

**Found by** the second tester of the fixes (a model).

**How it shows.** With the admin away, a member goes on after one sign-out. After a second, her post is not held, and the stolen phone reads it.

**Cause.** The waiver lasts as long as the read key.

**A fix to try.** Keep with the waiver whom it was for.

**Test.** `regressions/groups/one_join_waives_later_sign_outs`, expected to fail.
