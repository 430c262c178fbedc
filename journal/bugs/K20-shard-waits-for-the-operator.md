# After some restores a shard waits for the operator

Status: fixed, but for a wait that no member can safely end

**Found by** the simulator, and it is in the manual's caveats.

**How it showed.** Suspects wait for a member whose tombstone is from a future that a restore gave up. Or two members are on backups from a new history's first seconds, and a third reboots.

**Cause.** Only a leader can disprove a tombstone, and suspects need nearly every vote to elect one.

**Fix.** A tombstone names the version of the map that its move followed. Its holder removes it if that is from before the map's present history, and the map knows of no such move and still wants the node there.
Counting every denied tombstone as a bad disk was rejected on paper: with two disks that are really old, the former members could then revive a shard that has moved.

The second case could not be shown again, with or without the founder among the two backups. Its test passes, and no change was made for it.

**Second fix.** A tombstone keeps its log's jumps of the term. A holder that has committed anything since the restore has a term within one of those, or a later term at an earlier index, and the tombstone is then removed.
The test is `members_that_have_run_since_a_restore_…`. It does not help if the restored log has outgrown the tombstone in both term and index, but that log then contradicts it by itself.

**Third fix.** A later backup that had been through more than 32 power cuts had forgotten the jump that shows it up. The list was short because, once it has changed, each batch in that segment repeats it.
A segment now ends after 1 MiB of such repeats, and the list holds 256. That moves the bound and does not remove it. A list without one would outgrow the 16 KiB that a full disk keeps for each shard, and stop reads there.
Past the bound the log no longer holds what would tell it from the one good copy beside two old disks, so the swarm waits and loses nothing.
A test with 264 real power cuts passed, and took over three minutes. The tests of that wait now give the log a memory of 32.

**A limit.** If the restored swarm has not yet run, and `new-history` has not been run or the move was already planned in the backup's map, the members see just what they would after a real move and two old disks. They wait, the status names the node to stop, and nothing is lost.
They must wait. Suppose that the move was real, and was made by the leaver, the newcomer and two members that have since gone back to backups, while the other two were cut off. Those two old disks are within the promise,
and the newcomer, which is only off, holds mail that was saved after the move. The five that run hold the same bytes as after the restore, so going on in one case loses mail in the other.
The directory cannot settle it. A planned move may have ended while it was down. And if its map has no such move, it may have been restored alone, with every node that holds the later map off.

**Tests.** `members_get_past_a_lost_futures_tombstone_by_themselves` and `a_swarm_goes_on_with_two_backups_from_a_new_historys_first_moments_…`, in the simulator's schedules. `members_that_wait_only_for_a_lost_futures_tombstone_…` shows the wait, and `members_get_past_a_later_disk_that_has_been_through_forty_…` the third fix.
The test of the status's advice now runs without `new-history`, since with it nobody waits.
