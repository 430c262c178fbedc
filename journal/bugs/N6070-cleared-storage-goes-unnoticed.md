# N6070: after the browser's storage was cleared, the web app called new messages queued

Status: fixed

**Found by** the tester of the web app (a model).

**How it showed.** The site's data was cleared while the app was open and offline. Texts that were written afterwards said "Queued", under "messages wait on this device". A reload showed the screen for joining, and the texts never arrived.

**Cause.** The core holds its files open. The browser unlinks them, and every write still succeeds.

**Fix.** The core's thread looks for its folder before it gives the page any state, and every five seconds. Once the folder is gone, the status line says what happened, each unsent message says that it ends with the tab, the phrase is offered, and the browser asks before the tab closes. Mail still leaves from the open tab.

**Designs that lost.** Writing the open store back to new files would lose nothing. But somebody who clears a browser may be about to pass a checkpoint, and the app must not undo that. Refusing new messages would have refused a call for help that could still go.

**Cost.** One look at a folder for each redraw.

**Test.** `browser/app-cleared.test.js`, which failed without the fix. It runs in Chromium only.
