# N925: with a revoked invite the page said only "Offline"

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** Every command named the cause, and the page did not.

**Cause.** That of N924.

**Fix.** The page names it, and `rejoin`.

**Tests.** `browser/troubles.test.js`, and `regressions/device/page_hides_revoked_invite`.
