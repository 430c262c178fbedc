# N1148: after `delete --file` on a note to oneself, `fetch` never printed its text

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A note with a file was sent, and its file deleted before any fetch. No `fetch` printed its text.

**Cause.** N922's fix. Deleting only the file also marked the received half as seen.

**Fix.** That half is taken, and its file is removed in the same transaction, so no part is fetched.

**Cost.** None. A text of over 8,000 bytes travels with the file, and so is only in `history`.

**Test.** `regressions/device/note_without_file_never_printed`.
