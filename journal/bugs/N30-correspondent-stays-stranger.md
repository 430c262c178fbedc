# N30: somebody written to by `Client::send` stayed a stranger

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** A program asked for reports, and after 125 MB of answers every file was held.

**Cause.** Only `post_packed` noted that the worker had written.

**Fix.** `queue_packed` does, and every way of sending passes through it.

**Cost.** A conversation that an earlier release left so stays a request until the next message to it.

**Tests.** `somebody_written_to_by_a_draft_is_no_stranger`, and `regressions/library/own_correspondent_is_stranger`.
