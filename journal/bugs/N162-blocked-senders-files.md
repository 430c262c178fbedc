# N162: a blocked sender's held files still came

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** After a block, `low-data off` fetched and wrote 3 MB of their files.

**Cause.** A block was applied only to heads as they arrived.

**Fix.** A block holds that sender's downloads, in groups too, and none is wanted again unless it is asked for or the block is lifted.

**Cost.** They wait like any held file: they are warned of, and `drop` stops at them until they are deleted.

**Tests.** `a_blocked_senders_files_are_fetched_only_on_request`, and `regressions/device/blocked_senders_files_still_come`.
