# A voter with a hung disk never became a learner

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** In a swarm of six, one member's fsyncs hung for 80 s. Two others crashed, and the three sound ones took no mail.

**Cause.** It answered heartbeats, so it was not away.

**Fix.** A voter that has fsynced nothing that it was sent for a minute is absent too. A shard that has had no entry since the disk hung cannot tell, and keeps it as a voter.

**Test.** `a_voter_whose_disk_has_hung_for_a_minute_becomes_a_learner`, in `swarmpost-replica`.
