# N1831: exits 2 and 3 followed partial work

Status: fixed

- **Found by:** a model, in the project's own documents.
- **How it showed:** `restore --backup` of a damaged file added mail and exited with 2, which promises that nothing changed. So did a batch with a bad line, whose other lines were queued.
- **Cause:** The code was chosen by the cause alone.
- **Fix:** That restore exits with 1. A batch exits with 2 only if it has queued nothing, and otherwise with the new code 7, `partial`. By reading, `sync` no longer counts a removed author's lost posts (`parked_posts`).
- **Tests:** `a_backup_brings_back_history_and_files_…`, and `a_batch_that_exits_with_2_has_changed_nothing`, which had been expected to fail.
- **Cost:** A script for 0.5.0 that takes a batch's 2 for "the rest is queued" must now expect 7. If it sends the batch again instead, lines without an `id` arrive twice. The Python package raises what it did.
- **Options:** The bug was first left for that cost's sake. But a script that believed the table of codes sent the same duplicates. Checking every line first would stop a batch whose input stays open. Code 1 is taken by a batch that stopped early, whose later lines were never read.
- **`sync` is sound:** its 3 says that all which is left is certainly not stored, and that is so. One unknown message makes it 4.
