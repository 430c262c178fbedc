# No command revived a shard that died in mid-move, or whose backups were from before a move

Status: fixed

**Found by** the tester of the operator's tools (a model). `accept-loss` and `start-over` refused for good, and half the mailboxes took no mail.

**Cause.** A shard with no voter's copy was stranded only if no node at all had a copy. A learner's part, or a former member's backup, made it Silent or Refusing. The founder was sought only among the plan's members.

**Fix.** `outlook.rs`: a shard is stranded when every voter and every member of its move is running or lost, no voter has a readable copy, and no member follows a leader. The founder is the best copy on any running node, and is added to the holders. A log that cannot be opened counts as none; five of those had no way out either (reasoned, not tested).

**Cost.** A node that the shard was moving to must now be running or declared lost before its loss is accepted, since it may have the best copy.

**Tests.** `a_swarm_that_dies_in_mid_move_goes_on_from_what_was_copied` and `a_shard_goes_on_from_the_backup_of_a_member_that_it_has_left`, in `swarmpost-sim/tests/directory_recovery.rs`.
