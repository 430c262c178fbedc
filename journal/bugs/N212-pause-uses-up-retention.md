# A pause of most of a swarm used up the retention

Status: fixed

**Found by** a tester (a model), who was asked to break [the fix for outages](N153-outage-uses-up-retention.md).

**How it showed.** Three of five members were frozen for 40 s. Mail with a retention of 30 s expired after 9 s with a quorum. None goes early by the calendar.

**Cause.** A shard's clock stops only when its member sees that there is no quorum, and a frozen process sees nothing.

**Fix.** The clock that ages mail, `Now::running`, counts no more than a second of any gap between two turns of the process. It is read through one `Stopwatch`, in the node and in the simulator.
Taking stalls off each shard's clock had been put off because the simulator lets days pass by a leap. A leap is now added after the stopwatch, and stands for time in which all ran.
At first every role had it. But onion keys age by the same clock, and an idle relay sleeps for 5 s, so its keys would have lived five times as long. Only storage nodes have it now.

**Cost.** A member that was paused alone, and then leads, expires mail later by as much, unless it has applied a stamp since. So does one whose turns take over a second.

**Tests.** `time_for_which_most_members_are_paused_does_not_count_against_mail`, in the simulator's schedules, and `regressions/known/pause_uses_up_retention`.
