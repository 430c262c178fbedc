# `sync` exited 0 when a queued change was rejected

Status: fixed

**Found by** a developer working on groups (a model), from a tester's lead. A demoted admin's addition was dropped with only a note.

**Cause.** Only held changes counted towards the exit code.

**Fix.** The `sync` that reports a rejection exits 3.

**Test.** `groups/sync_hides_rejected_addition`.
