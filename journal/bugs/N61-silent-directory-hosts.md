# There was no status while two directory hosts were silent

Status: fixed

**Found by** the tester of the operator's tools (a model). `network status`, `node list` and `check` exited 5 with one directory node running.

**Cause.** The nodes were dialled in turn, 5 s for each silent one, and a command needs several rounds.

**Fix.** The operator's tools knock at all of them together, and ask those that answer. The request itself still goes to one at a time, since two roll calls at once take each other's reports. It costs one small call to each node, at a command's start.

**Test.** `the_status_is_given_while_two_directory_hosts_are_silent`, in the operator's tests.
