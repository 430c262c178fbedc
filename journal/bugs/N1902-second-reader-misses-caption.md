# N1902: after `delete --file`, a second reader never got the caption

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** One reader was shown the preview, the file was deleted, and another reader from `start` got nothing of that message.

**Cause.** `deliver_text_alone` made no delivery if any reader had noted the row.

**Fix.** It always delivers. If the preview has been printed, the delivery is not new, so a plain `fetch` does not repeat it.

**Cost.** A reader with a token who had the `preview` now gets the `message` too, as when a file comes.

**Tests.** `regressions/field/second_reader_misses_caption`.
