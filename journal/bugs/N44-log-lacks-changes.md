# The log lacked the changes that a held leave fetched

Status: fixed

**Found by** the tester of groups (a model). The only admin's `group log` never showed a removal and a leave.

**Cause.** Steps were counted as shown while the worker was leaving, and not logged.

**Fix.** They are counted only when they are logged.

**Test.** `standing::the_log_has_the_changes_that_a_held_leave_fetched` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/log_misses_changes`.
