# After a swarm's short outage, an upload stood still for minutes

Status: fixed

**Found by** the tester of long runs (a model). About one 1 MB send in five that began at a restart of all members sent nothing more for minutes.

**Cause.** Failed repeats of 128 kB emptied the budget, and the job then waited until it could pay for as much again. `Busy`, `Elsewhere` and `Damaged` were taken for want of room, which ruled out a probe.

**Fix.** A job that the budget puts off asks with a probe instead, and an answered probe gets a loan for one part. Only a full mailbox, a full disk and too many mailboxes are want of room.

**Cost.** A round trip for the probe.

**Test.** `regressions/longrun/file_waits_after_restart`. The simulator's `an_upload_goes_on_…` passed before the fix too.
