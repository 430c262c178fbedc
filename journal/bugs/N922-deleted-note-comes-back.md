# N922: a note to oneself came back after it was deleted

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** `send` to oneself, `delete`, and `sync` brought it back.

**Cause.** Its received half had yet to come, and nothing marked that as seen.

**Fix.** Deleting the sent half does, unless the note certainly was not stored.

**Tests.** `a_note_that_is_deleted_before_it_has_come_back_stays_deleted`, and `regressions/device/deleted_note_comes_back`.
