# N1901: a second tab hid a stored draft, and then overwrote it

Status: fixed

**Found by** the tester of the web app (a model).

**How it showed.** A draft that was written in one tab was missing in the other, and typing there replaced it.

**Cause.** Each page read the stored drafts once.

**Fix.** A page reads them again when it gets the focus or its turn, and before each write. It takes over what another tab has changed. If both have changed a draft, it keeps both texts.

**Cost.** One more call to the core for each write, at most once a second.

**Tests.** "a draft follows the worker from tab to tab" in `browser/app-mishaps.test.js`.
