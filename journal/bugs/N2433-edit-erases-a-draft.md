# N2433: pressing Edit erased a stored draft

Status: fixed

**Found by** the tester of clients (a model), in a real browser.

**How it showed.** A worker pressed **Edit** on a file that was set aside, and typed on. After a kill, neither their earlier draft nor the new words were there.

**Cause.** An empty draft was stored while a held message was being edited, and for any of over 20,000 characters.

**Fix.** The box's text is always stored. One that exceeds the store's 1 MiB for drafts leaves the last stored text in place.

**Cost.** After a kill, the held message's caption is also in the box.

**Test.** "a long draft stays stored…" in `browser/app-mishaps.test.js`.
