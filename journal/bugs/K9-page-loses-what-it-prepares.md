# K9: the page lost a photo, and the texts behind it, when `ui` ended

Status: fixed

**Found by** the author of the page's preparing step, who left it as a caveat in the field guide. The tester of the chat page (a model) showed how much it took.

**How it showed.** Attach a photo, press Enter, send two texts, and end `ui` while they say "Preparing". It exited 0, and all three were gone. A message marked "Not sent" was lost at any restart, or by Edit and a reload.

**Cause.** Scaling takes seconds, so the page's server answered first and kept the message in a list in memory. Edit moved it from there into the browser.

**Fix.** The message is sealed into `mail.db` as it was written, before the page is answered (`social/unqueued.rs`). One transaction removes it and queues the packed message, so two processes cannot both send it.
Every command takes up what waits, and `sync` exits 3 while one could not be queued. Edit leaves the stored one in place until its replacement is stored.
Until the server has answered, the page says "Not stored yet", and asks before it is closed.

**Cost.** A photo's original, of up to 100 MiB, is written to the store and overwritten once it is queued. Photos are now prepared one at a time, and not one for each conversation.

**Tests.** The first three of `browser/keeping.test.js` end `ui` by SIGINT and SIGKILL. They fail on 0.3.0.

**Not chosen.** Finishing the work on SIGINT would not have survived a flat battery. Keeping the text in the box until the answer would swallow what a quick typist writes next.
A table of their own would be tidier than settings, but settings are already sealed, checked and salvaged.
