# An upgraded leader refused the old program

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. With a partly upgraded directory, 0.4.0's `pass revoke`, `set` and `monitor-key` exited with 3, though the changelog says to use them.

**Cause.** 0.5.0 removed those requests. Its own need an upgraded leader, so which program worked changed with each election.

**Fix.** A leader grants 0.4.0's passes, settings, evictions and new keys until every node is upgraded. [N1875's fix](N1875-folder-undoes-mid-upgrade-settings.md) keeps them from being undone afterwards.

**Cost.** Seven requests that serve only 0.4.0. Its requests for putting a restore right are still refused.

**Test.** `regressions/operator/old_program_cannot_revoke_in_mid_upgrade`, which failed without the fix.
