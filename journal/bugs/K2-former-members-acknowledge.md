# Former members on backups acknowledged a send

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** Two members and some relays were off while their shards moved. Three retired members were then started on backups, out of the fleet's reach.
The five elected a leader, and `send --wait` exited 0. The message never arrived. The present swarm had no bad disk.

**Cause.** The suspect rule allows two bad disks among the voters, but any number of former members may be on backups. Only the map tells that they are former, and theirs was cached.

**Fix.** Unless a majority of those who answer still have their watermarks, a vote or an acknowledgment counts only once a majority of the signers has been
asked for a newer map, after that member's process appeared. The signers need no leader for it.

Three weaker rules were dropped:

- "No member is current" misses two members that were killed or paused, and so are.
- "Heard from the directory since the start", or lately, misses a member that heard it just before the move.
- The word of all the relays would keep more mail flowing, but they can all miss a move.

**Cost.** After a power cut or a reboot of most of a swarm, its shards wait until most of the directory's nodes run. They used to go on. Kills, restarts and
reboots of one member at a time still need no directory. Such a recovery also takes one call longer.
What is left: a move that ended while the directory was down is in no map, so its old members still count as that swarm's disks.

**Tests.** `members_that_missed_a_move_and_former_members_on_backups_acknowledge_nothing` and `without_the_directory_a_swarm_restarts_…`, in the simulator's schedules.
The tests of old releases' data now run the directory beside the storage nodes.
