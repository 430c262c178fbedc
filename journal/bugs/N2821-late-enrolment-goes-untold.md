# N2821: outsiders post to a revoked member who enrolled after joining

Status: fixed

**Found by** the second tester of groups (a model), in two ways. [N1847](N1847-posts-sealed-to-shut-out-device.md#authors-from-outside)'s fix was incomplete.

**Cause.** The record names a book only once an admin has read that member's lock. A member asked for that only after the book listed them. One who was revoked before their next sync never did.

**Fix.** They ask as soon as their lock names the organisation. **Cost:** admins who turn out to be colleagues get that notice too.

## An admin who only posts
They do not read the notice. So the member now puts a **book note** on the record as they ask to enrol. The swarm refuses a post whose author has not seen it, and that author then reads the book.
Using a sign-out note would have needed no new code in readers, but would hold every member's posts until an admin connects.

**Cost.** Each reader fetches one more record. As with a sign-out note, a node that holds both mailboxes can guess from the time that this person is in that group. If one admin is upgraded and another, on 0.5.0, takes the note away, posts wait as in [N2640](N2640-old-admin-takes-sign-out-note-away.md).

**Left.** No note goes to a group that the member has not accepted, or on a record that 0.5.0 made, that has no room, or that awaits its admins after a loss. Nor does one go to a group of over 200 that names no book, since nothing shows which release made that record. There it still takes an admin's sync.

No fix for those was tried in code, since each note would do other harm. In a stranger's group it would tell the stranger that the worker is online, and who employs them. An admin on 0.5.0 would take it away, and all posts would then wait.

**Tests.** `outsiders::so_it_is_for_a_member_who_enrols_after_joining` has no sync after the admission. `groups/outside_admin_never_hears_of_late_enrolment` shows both ways, and had been expected to fail on the second.
`groups/unaccepted_group_posts_to_the_revoked` is expected to fail. The note was first added without a trial against 0.5.0. `groups/old_member_passes_over_book_note` now shows that such a member gets every post, has theirs delivered, is shown no event and can leave. It needed no fix.

## In 0.7.0
The map names every book, so no group has to be told of an enrolment, and book notes are gone. `groups/unaccepted_group_posts_to_the_revoked` now passes. [The poster shuts people out](../decisions/groups/who-is-out.md) has the design.
