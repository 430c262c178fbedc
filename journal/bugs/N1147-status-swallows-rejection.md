# N1147: `status` swallowed a rejection, so every command exited 0

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A demoted admin's queued addition was rejected. `status` printed a note of it, and the next `sync` exited 0.

**Cause.** N970's fix counted the events that no command had printed yet.

**Fix.** Rejections are counted apart from that, until a `sync` or the group's own command answers with them.

**Cost.** None.

**Test.** `regressions/groups/status_swallows_rejection`.
