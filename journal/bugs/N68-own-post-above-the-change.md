# N68: a post stood above the removal that it followed

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** Offline, an admin removed Carol and then posted. The post stood above "you removed Carol", as if she had it. In a group made offline, the first post stood above "you made the group".

**Cause.** A post takes its place when it is written, and an event when its record is in force. Received posts put the events in order around them, by the record that they name. The device's own posts never did.

**Fix.** When a device meets its own post in the group's mailbox, it sorts the events by that post's record. Until then the post is at the end, and the event not yet there or just below it. It costs two indexed updates for each post.

**Test.** "posts written offline stand after the changes that were made before them", in `browser/reading.test.js`. It fails on 0.3.0.
