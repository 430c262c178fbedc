# N923: the browser kept typed mail on the disk in plain

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A text that had been sent and deleted was in Chromium's session file, and a contact's name in its autofill, though the home had a passphrase.

**Cause.** Some fields lacked `autocomplete="off"`.

**Fix.** All have it.

**Tests.** `browser/details.test.js`, and `regressions/device/browser_keeps_typed_text`.
