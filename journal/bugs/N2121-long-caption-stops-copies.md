# N2121: a long text whose file was deleted stopped a linked device

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** After `delete --file` on a message with 190 kB of text, every `sync` exited with 5.
- **Cause:** The record went into a batch of copies whole, and passed the most that a batch holds.
- **Fix:** A record of over 75 kB is not copied. Cutting the text would have kept a backup from filling it in.
- **Test:** `a_very_long_text_whose_file_is_deleted_stops_neither_…`.
- **Cost, and what is left:** Such a sent message reaches another device only by a backup.
