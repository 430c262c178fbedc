# A founder's death lost mail of a survivor that the shard was leaving

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). After `accept-loss`, with shards on their way to a second swarm, the founder died. 9 of 20 readers lacked mail that the other survivor had in `set-aside`.

**Cause.** The survivor set its log aside at the founder's first word, and only a node that the plan lists took one back (N175). A survivor that was retiring was even let go.

**Fix.** A superseded copy outside the plan's target is kept until the new history has five voters. A node that left the plan later takes its log back from `set-aside`, past a tombstone from the one-voter history.
No running storage node finishes retiring while a new history is short of voters. The first try, which only let any node look, failed, probably because the survivor had been a learner for a moment and had a tombstone.

**Cost.** Those retirements wait for the refill. At each start, a former survivor that never joined the new history opens its old log and sets it aside again, until the operator clears that folder.

**Tests.** `a_survivor_that_the_shard_is_leaving_…` (two, seen to fail) and `a_survivor_that_leaves_in_the_refill_…`, in `swarmpost-sim/tests/directory_recovery.rs`; `regressions/operator/survivor_outside_the_new_swarm`.
That script waited for twelve logs to be set aside, which no longer happens. It now waits for twelve histories to begin, and still fails without the fix.
`a_restarted_founder_names_a_lost_survivor_…` waited for the same. It now runs twice: with the log moved to `set-aside` by hand, and with the log kept.

**The second try.** At first such a node looked only when a holder was declared lost. Reading suggested that a founder which came back with an empty disk would then cost the survivor's mail, and
`…_if_the_founder_loses_its_disk` showed it, as the tester of the core (a model) then did on real processes, with `regressions/operator/founder_returns_empty` (N406). The trigger is gone: a node outside the plan looks at once, unless it has seen that history with five voters, or the founder is asking it for damaged entries.
`a_restarted_founder_names_a_lost_survivor_…` asserted that such a survivor had no copy. It now asserts that it has its old one, and that the founder still names it after a restart.
