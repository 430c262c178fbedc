# N2124: the page erased a timed text that it had never fetched

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** In low-data mode a long text showed only as a button, counted as read, and disappeared.
- **Cause:** A read mark started the timer whatever had come.
- **Fix:** One rule now serves read marks and printing: no timer starts while the text is held, or any parts are on their way. A timed text is unread again when it comes. A file's timer starts when the file has come, if its caption was read.
- **Test:** `no_read_mark_starts_a_timer_before_the_text_or_a_wanted_file_has_come`.
- **Cost, and what is left:** A long timed text that was read on another device must be read on this one too. A held file still goes with its caption.
