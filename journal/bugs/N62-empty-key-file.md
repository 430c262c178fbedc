# A full disk left an empty key file that failed every later run

Status: fixed

**Found by** the tester of field use (a model), with `node init`, `network init` and `network replace-key`.

**Cause.** The file got its name before its text. `network init` also left its key behind if the network file did not fit.

**Fix.** A draft is written and synced, and then named without replacing anything. An empty file from an earlier release counts as none. `network init` takes its key back if it fails.

**Test.** `a_command_that_could_not_write_its_files_works_when_it_is_run_again`, in the operator's tests.
