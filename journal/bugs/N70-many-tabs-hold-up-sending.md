# N70: with eight tabs, a text took 24 s to leave

Status: fixed

**Found by** the tester of field conditions (a model), in Chromium.

**How it showed.** The text had left the box and was nowhere on screen, which invites typing it again.

**Cause.** Each tab kept a request open for 25 s, waiting for a change, and a browser has six connections for all tabs.

**Fix.** The server lets three requests wait. Any other is answered at once, with nothing if nothing has changed. A text is shown from the moment that it leaves the box.

**Cost.** Tabs past the third ask about six times a second while they are in front, over loopback.

**Test.** "eight tabs hold up no message", in `browser/keeping.test.js`. It fails on 0.3.0.

**Not chosen.** Ending the wait in hidden tabs would have left the fault for windows side by side.

**Guessed wrong.** The test first passed on 0.3.0 too. For 20 s Chromium keeps requests for one address in line on one connection, so the fault shows only after a quiet while.
