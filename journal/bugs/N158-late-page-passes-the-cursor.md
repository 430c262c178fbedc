# N158: a late page showed a message that had been counted as dropped

Status: fixed

**Found by** a tester who kept a record of requests (a model).

**How it showed.** A follower was suspended with a page in its socket. Another device dropped that message, and a `fetch` on the follower's home passed it and showed the next. The follower then printed it, with a higher row.

**Cause.** A head behind the cursor was skipped only if it had been seen, since it may be of another history.

**Fix.** The store keeps the last number that the cursor passed as gone, and a page's items up to there are skipped. Any sign of a loss resets it. Skipping all that lies behind the cursor would have lost mail of a new history.

**Cost.** One small table, and a look-up for each page.

**Tests.** `a_late_page_does_not_bring_what_was_counted_as_dropped_unless_the_history_has_changed`, and `late_page_passes_the_cursor`.
