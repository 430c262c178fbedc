# N360: a queued message whose ID is taken fails, and `sync` then exits 0

Status: open

**Found by** the tester who repeated the check of the record (a model), in that check, and then alone on real processes at 8a06d66.

**How it showed.** A second device queued other text under a saved `--id`, and `send` exited 0. A `fetch`, or a later `send`, then tried it, and it failed. That command,
the next `sync` and `outbox` all exited 0 and said nothing. Only `status` ("1 failed and not sent") and `history` show it. The manual says that `sync` exits 1 if a message's ID is taken (W15).

**Cause.** `worker/link.rs` reports only the failures that happen while that `sync` runs (`after.failed - before.failed`). No other command reports another message's failure.
By reading, the same holds for a follower, and for a message that proves damaged on the device.

**Idea.** Keep "not yet told" in the store, and report it once through `Warnings`, as for expired and dropped mail.

**Test.** `regressions/device/taken_id_fails_unsaid`: 2 of 2 runs fail, and the control, in which `sync` tries it first, passes.
