# N67: offline, the page said "You left this group."

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** A worker left or closed a group with no link, and was told that it was done. Their leave could then be held, and they were back as the group's only admin.

**Cause.** A group's `state` turns to `left` when the leave is queued, so that nothing more is posted. The page took that for the outcome.

**Fix.** While anything is owed for that group, the page says that the worker is still in it and the leave waits. It costs one more request when such a group is open.

**Test.** "a leave is not called done while it waits on the device", in `browser/reading.test.js`, for a member and for an only admin. It fails on 0.3.0.
