# N6542: in low-data mode a late file's attachment is thrown away, and is then said to wait

Status: open

**Found by** a tester of the fixes (a model). The false state came from the fix of [N6082](N6082-late-file-is-thrown-away.md). Before it the attachment was lost too, and was called lost.

**How it showed.** An attachment had expired, and a late file had all its parts. `open` kept none of them, and the attachment then waited for good, with a date of expiry in the past.

**Cause,** from reading. Reviving a file holds its download in low-data mode, and parts are stored only for files that are wanted.

**Fix to try.** Take the parts that a file has already brought, whatever the mode. No fix has been tried. N6082's fix stays, since it threw whole trips away.

**Test.** `trials/courier/late_file_leaves_a_gone_file_waiting` is expected to fail.
