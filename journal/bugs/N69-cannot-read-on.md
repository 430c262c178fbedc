# N69: the page could not read on, and moved under its reader

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** From an urgent message, or the start of a long conversation, the only way forward was "Jump to the latest". New mail pushed the messages that were being read off the page. A catch-up left gaps unmarked.

**Cause.** A view was "the last 50", or "the 50 up to a row". There was no query that went forward, and the first kind slid with each arrival.

**Fix.** `page/stretch.js` names a view by the topmost message on screen, with so many before and after it. It follows new mail only while the reader is at the end. After each redraw that message is put back where it stood.
"Show later messages" goes forward, and a line stands where a backlog is still filling in. It costs nothing that was measured.

**Test.** "a backlog is read on from an urgent message to its end, and new mail moves nothing", in `browser/reading.test.js`. It fails on 0.3.0. The line for a gap has no test.

**Guessed wrong.** The test first failed by one message. The page had held still, but the banner for the urgent message had come back over the top line, since the test had scrolled on before it counted as seen.
