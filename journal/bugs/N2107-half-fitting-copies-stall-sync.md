# `sync` exited with 5 when a batch of copies half fitted

Status: fixed

**Found by** the tester of the record (a model), on real processes.

**How it showed.** With two devices and a mailbox of copies near its quota, 8 of 8 syncs hung and exited with 5.

**Cause.** An answer that had saved some items counted as progress, and its refusal was dropped. The whole batch went again until the budget for retries was spent.

**Fix.** Want of room for the rest counts as a refusal of the batch. The first attempt left that to the code that all tasks share, which took it for success, so `sync` never ended.

**Cost.** None known. Each `sync` still uploads the refused batch again.

**Test.** `regressions/record/half_fitting_copies_stall_sync`.
