# N6382: on full disks, a repeat of a stored message was called refused

Status: fixed, and never released

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** Once a quarter of the reserves was spent, a second device repeated a saved message under its `--id`, and exited 3.

**Cause.** The fix of [N6021](N6021-stamps-spend-the-reserve.md) refuses the entry that confirms a repeat, and the leader passed that refusal on as if the message were not stored.

**Fix.** It answers that the outcome is unknown, so the device tries again until there is room.

**What is left.** On such disks `drop` exits 5, and says that the swarm did not answer.

**Test.** `full_disks::so_do_repeated_sends_and_drops` in `swarmpost-member`. Its new assertion was not run without the fix.
