# N361: `sync` calls a sound store damaged when a `send` beside it finds its ID taken

Status: fixed

**Found by** a tester (a model), in the check of the record (seed 36004), and then alone on real processes at 8a06d66.

**How it showed.** While `sync` ran, a `send --id` on the same home rightly exited 2, since another device had used that ID. `sync` then exited 1 with
"1 message damaged on this device and not sent; run `swarmpost repair`". Nothing was damaged (W3, W15).

**Cause.** `worker/link.rs` counts all failures since `sync` began, but looks for a taken ID only among the rows that were unsent then. Any other is called damage.

**Fix.** `sync` lists the failed rows, and asks each for its own reason. See N360.

**Cost.** None.

**Tests.** `regressions/device/taken_id_called_damage`. `a_failure_is_reported_by_the_next_sync_whichever_command_met_it` checks the reason for a row that was not in the outbox when `sync` began.
