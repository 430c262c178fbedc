# N926: an urgent long text lost its mark unseen

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** In low-data mode only "long message" had been on screen.

**Cause.** The placeholder counted as the message.

**Fix.** It does not, for an urgent one.

**Tests.** `browser/details.test.js`, and `regressions/device/urgent_long_text_read_unseen`.
