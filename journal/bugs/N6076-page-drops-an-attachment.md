# N6076: the page drops an unsent attachment, and lists a cancelled message as sent

Status: partly fixed

**Found by** the tester of the web app (a model).

**How it showed.** There were three faults. Attaching a photo threw away an unsent recording without asking, and recording did the same to a photo. The list of conversations had no mark on a cancelled message. And "Write it again" sent a cancelled correction as a new message, so the reader had both texts.

**Cause,** from reading. The box holds one file, and a new one takes its place. The second fault has not been traced. For the third, the box did not keep what a message referred to.

**Fix to try.** The third is mended: a correction no longer offers "Write it again", and a reply keeps its quote. That was checked only by reading `message.js` and `composer.js`. For the others, ask before replacing a file or offer Undo, and show the last message's state in the list. No fix has been tried for those two.

**Test.** It has no script.
