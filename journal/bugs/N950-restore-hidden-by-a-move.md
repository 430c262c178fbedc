# N950: after a restore of everything, the status was Healthy while any shard moved

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** The check waited for a settled network, as a sign that a restored directory had the fleet's newest map.

**Fix.** The directory now says so itself, by answering the request for commits only then.

**Tests.** `the_status_sees_a_restore_while_a_shard_is_moving`, in the operator's tests, and `regressions/operator/restore_hidden_by_a_move`.
