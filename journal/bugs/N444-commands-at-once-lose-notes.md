# N444: two of the operator's commands at once could lose the note of an eviction

Status: fixed

**Found by** the clumsy operator, whose log had `evict` exit 1 with "the change is made, but cannot be noted". No check of its own looked at that.
The tester of the operator's tools (a model) found it too: 158 failures in 200 pairs of evictions.

**How it showed.** Of six evictions started together from one folder, three exited 1. One that exits 0 can have its line overwritten by another, and then
`new-history` lets that node back in after a restore.

**Cause.** Each command read `evicted`, `monitor-keys` or the kept maps, changed them and wrote them back through a draft with a fixed name, with no lock.

**Fix.** The operator's folder is locked for each such step, and for reading the maps, which are several files. The two lists share one function.

**Cost.** None that shows. Only `replace-key` holds the lock across a request (N443).

**Test.** `commands_that_run_at_once_each_note_their_change`, in the operator's tests. It failed in both runs before the fix. `regressions/operator/two_commands_trip_on_the_map`.
