# N445: `network init` and `monitor-key` could not be repeated after a kill

Status: fixed

**Found by** the tester of the operator's tools (a model), who killed each command at each fsync, rename and connect.

**How it showed.** Killed between its two files, `network init` said "already holds a network" for good. Killed in its first write, `monitor-key` said "is not empty".

**Cause.** A key alone is also what a real network leaves when its file is lost, so it must not be replaced. `monitor-key` counted its own draft as somebody's file.

**Fix.** `network init` writes the key as `operator.key.first`, then the network file, and renames the key last. A network file is replaced only beside such a key that is its own.
`monitor-key` passes over drafts. There is no cost.

**Tests.** `a_set_up_that_was_killed_can_be_repeated`, in the operator's tests, and `regressions/operator/killed_set_up_cannot_be_repeated`.
