# N952: a clock that had been fast kept a restored directory from taking the fleet's map

Status: partly fixed

**Found by** the tester of the operator's tools (a model), in [K4's fix](bug-K4-later-disk-wins-without-new-history.md).

**How it showed.** The directory's clocks were put back, a loss was accepted, and the directory alone went back to a backup. It waited for the dead members, and took no command. Mail went on.

**Cause.** Its record said that the old history had gone on after the loss, so it ignored the map.

**Fix.** A time that has yet to come is dropped from the record.

**Left.** The backup may be from while the clock was fast, and be restored after that time has come. Deleting `data/progress` on the stopped directory nodes is the way out, as the guide says.

**Tried.** The directory took the map once each member of the old history was declared lost, long silent, or without a copy of it. That [lost mail](bug-N1211-later-disk-wins-while-members-are-late.md) when those members were only late, and was undone.

**Tests.** `a_time_from_a_clock_that_was_fast_is_forgotten`, in `swarmpost-agent`, and `regressions/operator/fast_clock_wedges_restored_directory`.
`open_n952_…`, in the simulator's schedules, and `regressions/operator/backup_from_a_fast_clock` are expected to fail.
