# N2425: a reinstated caller was told "safe" by somebody who needed help

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** "Safe" waited for a caller who had been revoked by mistake. The worker then asked another caller for help. After the reinstatement, the old "safe" was delivered.

**Cause.** N1850's fix left revoked callers out when an answer spreads. A "safe" that had been saved before the revocation stayed on their board in the same way.

**Fix.** An answer spreads to a revoked caller too, but stays on the device until they are reinstated. Meanwhile it is neither tried nor owed. The first try passed in the simulator and failed on the script: a revoked caller's own group counts as a stranger's, which also stopped the spread.

**Cost.** An answer has a new state, `withheld`. As `queued`, it kept `--wait` waiting.

**Test.** `groups/stale_safe_reaches_reinstated_caller`, and `a_call_for_help_does_not_spread_to_a_caller_who_has_been_revoked` in the simulator's `staff` tests.
