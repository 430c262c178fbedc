# N75: on a second device, one's own posts showed as a stranger's, and unread

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium. The count of expired mail in the same report is N27.

**Cause.** "Mine" meant "sent from this device". A post that comes from the worker's own key was stored and drawn like anybody's.

**Fix.** Such a post is stored as read, and the page draws it on the worker's side, with "From another of your devices". It costs nothing.

**Test.** "on a second device the worker's own posts are theirs, and are not unread", in `browser/reading.test.js`. It fails on 0.3.0.
