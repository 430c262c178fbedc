# Deleted records in free blocks

## Problem
`delete` said `erased`, and 20 of 20 sealed records were still on an ext4 image, where the home's key opens them. Every record passes through SQLite's log,
which is cut short or unlinked without being overwritten. Shrinking the store leaves copies of its last pages too.

## Options
Only the last was built.

| option | why not |
|---|---|
| A key for each record, in the store | The keys pass through the same log |
| Those keys in a file of their own, overwritten in place | Two files must commit together. Losing the small one, or backing up only `mail.db`, would lose all mail |
| A new key for the store after each deletion | It rewrites every row |
| Overwrite the log when something is deleted | Earlier logs are already free |
| **Overwrite whatever the store gives back** | Chosen |

Destroying a key relies on overwriting in place, just as this does. So neither reaches what a flash disk or a copy-on-write file system keeps.

## Choice
`wiping.rs` wraps two calls of SQLite's file system, truncate and delete. Wiping around our own checkpoints would have missed the cut at `journal_size_limit`, the vacuum and the close.

The order matters. If a power cut left a log's first commits and not its last, SQLite would lay those over a store that is already newer. So the first sector is zeroed and synced before the rest.
It must cover the first frame's header too, or the check for a damaged log would take the frames behind it for lost commits.

## Result and cost
`regressions/device/deleted_text_stays_in_free_blocks` finds 0 of 20 records. Each emptying of the log writes it once more, with two more fsyncs. That has not been timed.
