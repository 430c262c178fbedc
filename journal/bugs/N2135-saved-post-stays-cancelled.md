# N2135: a restored device called a saved post cancelled

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** A post was queued in the backup, and saved afterwards. The restored device showed it as cancelled for good.
- **Cause:** Meeting its own post in the mailbox did not change the row.
- **Fix:** It now makes it saved.
- **Test:** `a_post_that_was_saved_after_its_backup_…`.
- **Cost, and what is left:** None.
