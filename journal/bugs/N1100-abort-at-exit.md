# N1100: a command that had done its work could die of SIGABRT as it exited

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** About once in 50,000 commands, even after `send --wait` had printed `saved`. A script takes that for a failure, and without `--id` sends the text twice.

**Cause.** A command does not wait for its runtime's threads. aws-lc's exit handler ran while one of them was still dialling, and aws-lc aborts a thread that first draws random bytes after that.

**Fix.** The program leaves by `_exit`, which runs no handler. Its store is closed and its output written before.

**Cost.** Tools that write their results in an exit handler, as for coverage, get none from the program.

**Test.** `regressions/device/saved_send_aborts`.
