# N3220: a member's enrolment, and then a change by a second admin on 0.5.0, holds a group's posts

Status: fixed

**Found by** the tester of clients (a model), on real processes. Upgraded members' posts, urgent ones too, exited with 3 until an upgraded admin synced. The reason given was false, since nobody was out.

**Cause.** [N2821](N2821-late-enrolment-goes-untold.md)'s fix. That admin takes the book note away, and leaves the same empty step as for a [sign-out note](N2640-old-admin-takes-sign-out-note-away.md).

**Why it stays.** No fix was tried in code. The step says nothing of what the note was, and a member who had not fetched the note has nothing else. Letting such posts go would let a signed-out device read them.
Writing no note in a group with two admins would end the wait, but would bring N2821 back there for good, even once all have upgraded. Nothing shows a member which release an admin runs. N2821 was the worse bug: there a revoked device read posts, and here they only wait. So its fix was not undone.

**Test.** `groups/book_note_stops_a_groups_posts`, the tester's script, which is expected to fail.

**In 0.7.0.** No program of an earlier release can connect any more, which [ends it](../decisions/directory/one-level.md).
