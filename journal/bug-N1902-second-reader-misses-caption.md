# N1902: after `delete --file`, a second reader never gets the caption

Status: open

**Found by** the tester of field use (a model).

**How it shows.** One reader was shown the preview, the file is deleted, and another reader from `start` gets nothing of that message.

**Cause.** `deliver_text_alone` makes no delivery if any reader has noted the row.

**A fix to try.** Always make the delivery, and skip it for the reader that has had the text.

**Test.** `regressions/field/second_reader_misses_caption`, expected to fail.
