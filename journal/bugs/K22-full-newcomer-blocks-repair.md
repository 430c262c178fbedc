# One full new node kept a sound one from getting any shard

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** A member was lost and two nodes were admitted, one with 40 MB free. The other got none of 12 shards.

**Cause.** A move began only if every newcomer had room.

**Fix.** A shard that is short of a copy moves to those that have room, if they make five with the members who stay. Other moves still wait for all.

**Test.** `a_new_node_without_room_does_not_keep_a_sound_one_from_replacing_a_lost_member`, in the simulator's schedules.
