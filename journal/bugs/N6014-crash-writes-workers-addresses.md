# N6014: a guard that aborted outside the shipped unit wrote workers' addresses into a core dump

Status: fixed

**Found by** the tester of links (a model), who ran a guard with `node run` where core dumps were on.

**Cause.** Only the systemd unit turned dumps off. A worker's commands already did so themselves.

**Fix.** `node run` does the same, for every role, since any node holds keys.

**Cost.** Only root can now attach a debugger to a node, or read its open files under `/proc`.

**What is left.** A host that swaps can still write a guard's memory to its disk.

**Test.** `crashes::a_guard_may_dump_no_core_however_it_was_started`, which reads the running guards' limits.
