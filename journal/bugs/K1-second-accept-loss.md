# A second `accept-loss` blanked a message that a running survivor held

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** The founder of a new history had a damaged entry. A survivor that had been declared lost came back, to no swarm, while the founder
restarted. The status said "damaged in every copy", and the `accept-loss` that it advised blanked the message.

**Cause.** The founder kept the former holders only in memory, and learned of a lost one only if that spoke to it. Nor did it wait for them.

**Fix.** The write that begins a history records everybody who held those before it. The founder asks them all, watches their pulses, and gives one that
returns a full ten seconds. It waits for any that is off and not declared lost. The status and `accept-loss` name those that are off and lost.
The list is in the log's state, which went to version 3. A directory of 0.3.0 does not take the longer report for a stranded shard, so the second `accept-loss` waits for its upgrade.

**Test.** `a_restarted_founder_names_a_lost_survivor_that_is_off_and_asks_it_once_it_runs`, in the simulator's schedules.
