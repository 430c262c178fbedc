# One member's short disk rationed a whole swarm

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). Another program filled most of the leader's disk. A photo was refused, although four members had plenty of room.

**Cause.** The ration (K32) goes by the leader's disk, and took any loss of room there for mail.

**Fix.** It begins only if the node's logs have taken most of the room that has gone.

**Cost.** A flood on a disk that something else fills faster is rationed only once another member leads.

**The second try.** If mail itself halved a disk that was much smaller than the others', its shards were still rationed. A leader that has lost a quarter of its room now asks the voters for theirs, once a second,
and goes by what a majority has. A member of 0.3.0 does not answer, and is taken to have no more than the leader. The small disk then fills, as it would under another leader, and costs only itself.
Handing the lead on was rejected on paper: a flood could then halve each member's disk in turn.

**Tests.** `floods::another_programs_files_on_the_leaders_disk_ration_no_mail` in the member, which failed without the fix, and `regressions/operator/one_short_disk_rations_a_swarm`. `a_leader_with_the_only_small_disk_rations_no_mail`, beside the first, had been expected to fail.
