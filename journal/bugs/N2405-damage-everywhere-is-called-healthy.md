# N2405: damage in every copy stopped a reader under a Healthy status

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** One part of a file was damaged on all five disks, and every `fetch` of its reader exited with 5. The status was Healthy and `accept-loss` was refused, so the file was never sent again.

**Cause.** Damage was reported only if it held up a refill or a replay.

**Fix.** A leader reports any damage that no member has mended in 10 s. The status names the shard, and `accept-loss` takes it.
Making it a copy's health was rejected on paper: that node would never be ready, so one such entry would stop every rolling restart.

**Cost.** The status is also Degraded for a damaged entry that no reader needs, until it expires or is given up. If every member restarts, the damage is unknown until it is met again.

**Test.** `damage_in_every_copy_is_named_…`, in the simulator's schedules.
