# N3281: programs never got a backup's message that its mailbox no longer held

Status: fixed

**Found by** a developer (a model), in a test. [N3023](N3023-backup-deletes-a-file-elsewhere.md)'s fix caused it for a message whose file was deleted, and had listed it as a cost.

**How it showed.** A message was in `history`, but `fetch --after start` left it out.

**Cause.** A [stand-in](N3280-head-erases-what-a-backup-brought.md) waited for its head for ever, though that had expired or been dropped.

**Fix.** Once its mailbox has been read to its end, each remaining stand-in is delivered. A plain `fetch` prints it only if it was still new in the backup.

**Cost.** It comes after the mail that the mailbox still held. If its file was deleted on the other device, and its sender stores it again after a loss, a program gets it a second time, with the file. Passing that over would lose the file. A stand-in in a group that the worker has left is only in `history`.

**Test.** `programs_get_one_that_its_mailbox_no_longer_holds`, seen to fail.
