# A leader with a hung disk kept the lead for 33 s

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** All five disks hung for 3 s, and four recovered. The fifth node's shards took no mail for over half a minute.

**Cause.** A follower with one slow fsync declines the lead for 30 s, and the leader would take no heir who declined.

**Fix.** A leader whose fsync is being overtaken takes any heir that holds the commit index and has room.

**Test.** `a_leader_whose_disk_stays_hung_gives_way_to_members_whose_disks_have_only_just_recovered`, in `swarmpost-replica`.
