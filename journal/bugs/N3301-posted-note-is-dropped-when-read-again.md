# N3301: a posted note was dropped if it was read again while its author's lock was being read

Status: fixed

**Found by** a reader of the code (a model). It was never shown on real processes: six contacts who heard of a sign-out both ways in one sync all kept the note.

**Cause.** A first reading takes any member's note, which is why those trials failed. But a group's mailbox is read again after a repair or an unblocking, and then a note counted only if its author's lock was settled. If the repair had lost the note, a later post could reach somebody who was out.

**Fix.** Both readings take it. A note can only hold posts.

**Test.** `posted_notes::tests::a_note_that_is_read_again_counts_…`.
