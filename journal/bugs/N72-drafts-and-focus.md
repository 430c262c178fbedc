# N72: a reload discarded drafts, and a question took the focus from a typist

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** A reload lost every draft and attachment unasked. The question on a location came some time after Enter, so the space in the next sentence dismissed it, and the rest of that sentence was sent.

**Cause.** The page guarded only messages that were on their way to the program. The question was a modal dialog, opened when the upload had been answered.

**Fix.** The browser asks before it leaves a page with a draft in any conversation. A file that may hold a location is now stored like any message that could not be queued, with "Send with location" beside Edit and Discard.

**Cost.** Later texts no longer wait for that answer. Drafts are still not stored: the browser's own storage would keep them outside the store's encryption.

**Tests.** "a reload asks before it discards a draft" and "the question on a location leaves the typing alone", in `browser/keeping.test.js`. Both fail on 0.3.0.
The older test of locations clicked the dialog. It now clicks the new button, and first checks that nothing was sent.
