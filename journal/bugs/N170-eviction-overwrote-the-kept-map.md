# An eviction after a restore made `new-history` forget a revocation

Status: fixed

**Found by** the second tester of the operator's tools (a model). The revoked pass worked again, and the present one was refused.

**Cause.** The operator's folder kept whichever map had the higher version, and a restored directory that goes on without a node skips ten thousand.

**Fix.** That of N55: a map is dropped only for one that shuts out as much.

**Test.** `an_eviction_before_the_new_history_forgets_no_revocation_and_no_monitors_key`, in the operator's tests.
