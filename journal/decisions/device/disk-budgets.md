# Disk budgets

## Problem
Every file was fetched unasked. On a 20 MB tmpfs, one 24 MB file from a stranger left release 0.1.0 with no free space: `fetch`, `send` and `low-data on` all failed with
"database or disk is full", and no command could delete it.

## Options
| | |
|---|---|
| Handle the failed commit, and drop the download then | It needs a write to a full disk, and by then other programs have been starved too |
| Evict old files | It deletes what a worker may have no other copy of, and lets a stranger choose when |
| **Decide before fetching** | A head gives its file's size, and low-data mode already had a state for a file that waits |

Only the last was built. A file is held if it would pass the budget, or leave under 32 MiB. The room is checked again at each part, since other programs fill disks too, and a
download that loses its room gives back its parts. On the same tmpfs the text now arrives, the file waits, sending works, and 20 MB stay free.

The defaults, 4,000 MB and 250 MB for strangers, are judgements: ten of the largest files from people whom the worker has never answered. Triggers keep both totals, so
admitting a file costs no scan.

## What was easy to miss
- `fetch` writes a second copy in `downloads`, and stopped if it could not. On a 62 MB disk the file fitted the store and not the folder. It now prints the message without a path.
- `secure_delete` zeroes pages, but the file never shrank and the log kept the old ones. Stores now use `auto_vacuum`, and a deletion empties the log. Deleting that file gave back
  23 MB. An older store must be rewritten for this, which is done once, at its upgrade, if there is room.
- Deleting needs room too: zeroed pages go through the log. Parts are ciphertext whose key is overwritten with their record, so they are no longer zeroed, and `delete` takes a conversation's files one at a time.
- A held file stopped `drop` even after it had expired, so one stranger's file would have blocked it for good. A drop that is blocked now asks first where the mailbox starts.

## Limits
A home that 0.1.0 has already wedged needs about 6 MB freed, since its log must first go into the store. `delete` then gives the file's room back. Copies in `downloads`, and sent files, do not count in the budget. Text has no budget.
