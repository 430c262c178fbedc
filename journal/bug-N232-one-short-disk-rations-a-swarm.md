# One member's short disk rationed a whole swarm

Status: partly fixed

**Found by** the tester who tried to break the operator's fixes (a model). Another program filled most of the leader's disk. A photo was refused, although four members had plenty of room.

**Cause.** The ration (K32) goes by the leader's disk, and took any loss of room there for mail.

**Fix.** It begins only if the node's logs have taken most of the room that has gone.

**Cost.** A flood on a disk that something else fills faster is rationed only once another member leads.

**Left.** If mail itself halves a disk that is much smaller than the other members', the shards that it leads are still rationed. Members tell each other only whether their disks are full.

**Tests.** `floods::another_programs_files_on_the_leaders_disk_ration_no_mail` in the member, which failed without the fix, and `regressions/operator/one_short_disk_rations_a_swarm`. `open_n232_…`, beside the first, is expected to fail.
