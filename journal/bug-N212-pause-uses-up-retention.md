# A pause of most of a swarm uses up the retention

Status: open

**Found by** a tester (a model), who was asked to break [the fix for outages](bug-N153-outage-uses-up-retention.md).

**How it showed.** Three of five members were frozen for 40 s. Mail with a retention of 30 s expired after 9 s with a quorum. None goes early by the calendar.

**Cause.** A shard's clock stops only when its member sees that there is no quorum, and a frozen process sees nothing.

**What a fix needs.** A stall must be taken off each shard's clock. The simulator lets days pass by stalling every node, and would need another way first.

**Test.** `known/pause_uses_up_retention`, expected to fail.
