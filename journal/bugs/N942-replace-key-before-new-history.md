# N942: after a restore, `replace-key` and `new-history`, no invite worked

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** The new key's pass had a number that the lost map had revoked, and the old key's later pass took its place. `invite` derived a pass of that number from the new key, and never checked it.

**Fix.** As [N941](N941-rotate-before-new-history.md). `invite` also refuses a pass that the roster does not have.

**Tests.** The same, with `--key` for the script.
