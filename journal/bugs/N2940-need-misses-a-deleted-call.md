# N2940: a call for help missed a call that its sender had deleted

Status: fixed

**Found by** a reader of the code (a model), and then shown on real processes. A worker told a lead "safe", deleted that conversation, and asked the registrar for help. The lead's board said `safe`. Nor could anything end a call for help in a deleted call.

**Cause.** Deleting a call erased the only record that a board showed an answer.

**Fix.** A deleted call keeps whether the worker was safe, and when, but no note or position. Answers spread to it, and `--wait` waits for those. That replaces [N2784](N2784-deleted-call-revives-ended-need.md)'s fix.

A standing call for help cannot be repeated there with its note, and a bare repeat would erase the note from the board. So a bare one is put beside it, a millisecond earlier.

**Cost.** A seized device shows that much of a deleted call. Its reminders are passed over, as for any answered call. Calls that were deleted before the upgrade keep nothing.

**Test.** `groups/need_misses_a_deleted_call`, which was wrong without the fix.
