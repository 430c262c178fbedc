# N360: a queued message whose ID is taken fails, and `sync` then exits 0

Status: fixed

**Found by** the tester who repeated the check of the record (a model), in that check, and then alone on real processes at 8a06d66.

**How it showed.** A second device queued other text under a saved `--id`, and `send` exited 0. A `fetch`, or a later `send`, then tried it, and it failed. That command,
the next `sync` and `outbox` all exited 0 and said nothing. Only `status` ("1 failed and not sent") and `history` show it. The manual says that `sync` exits 1 if a message's ID is taken (W15).

**Cause.** `worker/link.rs` reports only the failures that happen while that `sync` runs (`after.failed - before.failed`). No other command reports another message's failure.
By reading, the same holds for a follower, and for a message that proves damaged on the device.

**Fix.** The store notes which failures have been reported. The next `sync` exits 1 for each that has not, unless that message's own `send` or a `repair` said so, and `outbox` lists it until then.
`fetch` and a follower warn of it once. A warning does not count as the report, since it may have gone to a log that nobody reads.

**Cost.** None in format. A failure from before the upgrade is reported once more.

**Tests.** `a_failure_is_reported_by_the_next_sync_whichever_command_met_it`, and `regressions/device/taken_id_fails_unsaid`.
