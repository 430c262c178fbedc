# N361: `sync` calls a sound store damaged when a `send` beside it finds its ID taken

Status: open

**Found by** a tester (a model), in the check of the record (seed 36004), and then alone on real processes at 8a06d66.

**How it showed.** While `sync` ran, a `send --id` on the same home rightly exited 2, since another device had used that ID. `sync` then exited 1 with
"1 message damaged on this device and not sent; run `swarmpost repair`". Nothing was damaged (W3, W15).

**Cause.** `worker/link.rs` counts all failures since `sync` began, but looks for a taken ID only among the rows that were unsent then. Any other is called damage.

**Idea.** List the failed rows, with their reasons. A fix of N360 can do both.

**Test.** `regressions/device/taken_id_called_damage`: 2 of 2 runs fail, and the control, with a free ID, passes.
