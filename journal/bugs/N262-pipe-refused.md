# N262: a passphrase or an invite could not come through a pipe

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** `<(…)` and `/dev/stdin` were "not a file of at most 32 MiB".

**Cause.** `read_text` took only plain files.

**Fix.** It takes a pipe too, up to the same size.

**Tests.** `an_invite_and_a_passphrase_can_come_through_a_pipe`.
