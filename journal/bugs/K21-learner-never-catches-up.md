# A learner never caught up with a shard that was written faster than the pace

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** With a pace of 100 kB/s and 200 kB/s of mail, the backlog grew from 2 MB to 12.

**Cause.** The pace covered new entries too.

**Fix.** Each new entry adds its size to what a copy may send beyond the pace. Pacing only the first backlog would have sent all that gathered meanwhile at full speed.
A copy now takes the pace and the rate of new mail, as a voter takes the latter.

**Test.** `a_learner_catches_up_with_a_group_that_is_written_faster_than_the_pace`, in `swarmpost-replica`.
