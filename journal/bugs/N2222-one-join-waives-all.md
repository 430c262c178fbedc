# N2222: one `group join` waives every later sign-out

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it shows.** With the admin away, a member goes on after one sign-out. After a second, her post is not held, and the stolen phone reads it.

**Cause.** The waiver lasts as long as the read key.

**Fix.** Each reason to wait has a name: who left, who is revoked, or who moved to which key. `group join` stores the names that hold the posts then, and any other holds them again. The waiver had also covered later leaves and revocations.

**Cost.** A waiver from before the upgrade must be given once more, if the record changes and the key does not.

**Test.** `regressions/groups/one_join_waives_later_sign_outs`, which had been expected to fail, and `shut_out::going_on_waives_…`.
