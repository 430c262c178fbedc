# N242: a warning that a full disk cut short spoiled the next message

Status: fixed

**Found by** the tester of the fixes to links and processes (a model).

**How it showed.** With `fetch --follow --json >> log 2>&1`, the next message was glued to half a warning, was no JSON, and was never printed again.

**Cause.** Only standard output took back a line that was cut short.

**Fix.** Standard error is written by the same function.

**Cost.** None.

**Tests.** `regressions/device/full_log_garbles_message`. It needs a small disk, and has no test in Rust.
