# A hung member that was declared lost was still waited for

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** Two other members lost power and returned. Four sound members took no mail.

**Cause.** A lost voter counted as a bad disk only if it was silent, and this one answered heartbeats.

**Fix.** A lost voter that does not hold the entry is a bad disk, whether or not it answers.

**Test.** `a_hung_member_that_is_declared_lost_is_not_waited_for`, in `swarmpost-replica`.
