# N1831: exits 2 and 3 followed partial work

Status: partly fixed

- **Found by:** a model, in the project's own documents.
- **How it showed:** `restore --backup` of a damaged file added mail and exited with 2, which promises that nothing changed.
- **Cause:** The code was chosen by the cause alone.
- **Fix:** That command exits with 1. By reading, `sync` no longer counts a removed author's lost posts (`parked_posts`).
- **Test:** `a_backup_brings_back_history_and_files_…`.
- **Cost, and what is left:** A batch with a bad line still exits with 2, and a `sync` with one refused message with 3. There the code speaks of that line or message.
- **Why it stays:** For `sync`, 3 says that all which is left is certainly not stored, and that is so: one unknown message makes it 4. A batch sends its first line before it has read the second. So "2 means that nothing was changed" and "a bad line makes the code 2" cannot both hold, and 0.5.0's manual promises the second of batches. A script that follows it takes 2 for "the rest is queued", and may send the whole batch again on any other code. Changing the code would turn a flaw in the table into duplicate mail (`open_n1831_…`).
