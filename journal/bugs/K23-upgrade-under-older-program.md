# K23: the store was upgraded under an earlier program

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** The first new command upgraded `mail.db` under 0.2.0's follower, which then printed neither mail nor an error, and kept the lock for sending.

**Cause.** The migration ran under the shared lock on the home.

**Fix.** It needs the exclusive one. Every release holds the shared lock while its store is open, so after 5 s the new command exits with 1, and names the cause.

**Cost.** A follower or page of the earlier release must be ended before the first new command.

**Tests.** `a_store_is_not_upgraded_under_an_earlier_program`, and `regressions/device/old_process_blocks_upgrade`.
