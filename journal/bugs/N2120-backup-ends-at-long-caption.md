# N2120: a backup restored nothing from a long caption on

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** After `delete --file` on a message with over 1 MiB of text, `restore` called a sound backup damaged, and added neither that message nor any later one.
- **Cause:** Such a record has all of its text, and so made a frame longer than the window in which a backup is read.
- **Fix:** The reader keeps the start of such a frame until the rest has come. That also opens backups which exist already.
- **Test:** `a_very_long_text_whose_file_is_deleted_stops_neither_…`.
- **Cost, and what is left:** That start passes through the caller at each step, so a text of 25 MiB is slow to restore.
