# Two full disks and a crash stop reads

Status: open

**Found by** the tester of the record (a model).

**How it showed.** Two of five disks had no byte left, and a third member crashed. Reads stopped in the shards that it had led.

**Cause.** The full members can now vote, but a new leader gives no read index until it has committed an entry, and they cannot take the mail before it.

**What a fix needs.** A leader whose whole log was committed before its term could confirm reads without that. The Raft library drops such requests, so the rounds would have to be counted outside it. There was no time for it.

**Test.** `known/two_full_disks_stop_reads`, expected to fail.
