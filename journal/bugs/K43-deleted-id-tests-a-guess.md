# A deleted message's `--id` can test a guess at its text

Status: open

**Known** from the documents' caveats. On real processes, after `send --id plan` and `delete`, the same command exits with 0 for the right text and refuses any other. It takes the device's key, and the whole text and ID.

**Cause.** The message's ID holds five bytes of a keyed hash of its content, and the device keeps it.

**Why no fix is possible.** Promise 3 says that a repeat under an ID is taken, and other words under it are refused, even after `delete`. Whatever does both is a test of guesses, however it is stored.
Taking every repeat would call words saved that nobody gets, and refusing every one would fail a script's honest retry. A message without `--id` leaves no such hash.

**Test**, expected to fail: `guesses::open_k43_a_deleted_text_…` in the command's tests.
