# N1831: exits 2 and 3 followed partial work

- **Found by:** a model, in the project's own documents.
- **How it showed:** `restore --backup` of a damaged file added mail and exited with 2, which promises that nothing changed.
- **Cause:** The code was chosen by the cause alone.
- **Fix:** That command exits with 1. By reading, `sync` no longer counts a removed author's lost posts (`parked_posts`).
- **Test:** `a_backup_brings_back_history_and_files_…`.
- **Cost, and what is left:** A batch with a bad line still exits with 2, and a `sync` with one refused message with 3. There the code speaks of that line or message.
