# A leaver's keys worked until an admin connected

Status: partly fixed

**Found by** an earlier issue and the documents' caveats. After `group leave --wait`, a copy of the leaver's home read new posts, and no poster was
told. An admin who stepped down could sign records meanwhile.

**Cause.** Only an admin could make a record, and an admin's own leave kept the admin secret.

**Fix.** A leaver adds a [rider](../docs/protocol/groups.md#leaving-with-no-admin) to the record, with a new key for everybody else. No post waits. An admin who
goes makes a new admin secret and forgets it. **Cost:** a leaver uploads 81 bytes for each member, and each reader fetches that. An admin's going writes the
whole tree twice, and uses two of the 1,000 successions. Members on 0.3.0 read and post nothing between a leave and an admin's next record, and an admin on
0.3.0 must upgrade if another has. With an altered program a member can, by leaving, make others wait for an admin.

**What failed.** A first design had the rider change the read key too. Any member could then have stopped the group again and again, unnamed.

**Left.** A rider seals to each address. Members of a group of over 200 have no addresses, and 20,000 sealings would be 1.6 MB for each reader. That takes public keys
in the tree, which was not built. The same is left once a record has no room for riders, after a loss, and until an admin of this release has changed the group.

**Test.** `standing::a_copy_of_a_leavers_home_reads_nothing_after_the_leave` in the simulator's tests of groups, which was expected to fail before, and `rider::tests` in
`swarmpost-group`. On real processes: `known/k35c_leaver_reads_on`. `rider::tests::open_k40_…` shows what is left.

## Two designs for large groups, by arithmetic only
Riders are now called leave notes. Since mirrors, one swarm's loss no longer stops them.

| design | note | cost |
|---|---|---|
| Public keys at every 64th and 1,024th leaf, and a leaf's own in its sealing | 11 kB for each reader, ten times a removal | Four leavers fill the record, so the bug returns at the fifth |
| Each member gets the labels of every leaf but their own, from a tree of hashes. The new key mixes in the leaver's | 100 B, and even an altered program lacks the key | 32 B a member, so a full group passes 16 MiB. Every removal grows by a third. Two leavers together have both labels |

Neither was built. The second is the better one, if records grow.
