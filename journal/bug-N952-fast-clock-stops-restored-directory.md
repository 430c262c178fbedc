# N952: a clock that had been fast kept a restored directory from taking the fleet's map

Status: fixed

**Found by** the tester of the operator's tools (a model), in [K4's fix](bug-K4-later-disk-wins-without-new-history.md).

**How it showed.** The directory's clocks were put back, a loss was accepted, and the directory alone went back to a backup. It waited for the dead members, and took no command. Mail went on.

**Cause.** Its record said that the old history had gone on after the loss, so it ignored the map.

**Fix.** A time that has yet to come is dropped from the record.

The backup may also be from while the clock was fast, and be restored after that time has come. The record then looks sound, and the status asks for the dead members, as after any restore.
`declare-lost` on them now ends the refusal. A directory that may have been restored takes the map once no copy of the old history can be left: each member is declared lost, has been silent for `replace_after`, or reports a later history or no copy.
Ending the refusal after a few minutes was rejected on paper: members that were slow to start would lose their mail.

**Tests.** `a_time_from_a_clock_that_was_fast_is_forgotten`, in `swarmpost-agent`, and `a_directory_backup_with_times_from_a_fast_clock_…`, in the simulator's schedules.
`fast_clock_wedges_restored_directory` and `backup_from_a_fast_clock`, in `regressions/operator/`.
