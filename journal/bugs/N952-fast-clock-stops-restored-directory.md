# N952: a clock that had been fast kept a restored directory from taking the fleet's map

Status: fixed

**Found by** the tester of the operator's tools (a model), in [K4's fix](K4-later-disk-wins-without-new-history.md).

**How it showed.** The directory's clocks were put back, a loss was accepted, and the directory alone went back to a backup. It waited for the dead members, and took no command. Mail went on.

**Cause.** Its record said that the old history had gone on after the loss, so it ignored the map.

**Fix.** A time that has yet to come is dropped from the record.

That left a backup from while the clock was fast, restored after that time had come. So the record now also names each shard's epoch. A restored shard always begins a new one,
and so a map that lists the recorded epoch cannot be from a future that a restore gave up. The script's directory takes the map at once, and N1211's three cases still keep their mail.

**Not chosen: epochs alone, with no clock.** A swarm may burn before its last epoch is published, and a map forgets epochs after 90 days. Either would make a directory with a right clock ignore the true map.
Now both signs must agree. With a fast clock and such an epoch together, delete `data/progress` on the stopped directory nodes.

**Cost.** A restore of memory as well as disks begins no epoch, so a later disk's accepted loss is then believed. The members that set their logs aside hand that mail to the new leader (reasoned, not run).

**Tried.** The directory took the map once each member of the old history was declared lost, long silent, or without a copy of it. That [lost mail](N1211-later-disk-wins-while-members-are-late.md) when those members were only late, and was undone.

**Tests.** `a_time_from_a_clock_that_was_fast_is_forgotten`, in `swarmpost-agent`, and `regressions/operator/fast_clock_wedges_restored_directory`.
Also `a_directory_backup_with_times_from_a_fast_clock_…`, in the simulator's schedules, and `regressions/operator/backup_from_a_fast_clock`.
