# `pass rotate` issued a revoked pass again after a restore

Status: fixed

**Found by** the second tester of the operator's tools (a model). Everything was restored, the operator's folder too, and the next pass was one that had leaked.

**Cause.** A pass derives from the key and its number, and the restored roster used the numbers again.

**Fix.** After a new history the next pass is numbered by the second at which that history began.

**Cost.** Such numbers have ten digits, and are not consecutive with the earlier ones.

**Test.** `a_pass_of_a_lost_history_is_never_issued_again`, in the operator's tests.

**Left.** A rotation between the restore and `new-history` still takes the next number.
