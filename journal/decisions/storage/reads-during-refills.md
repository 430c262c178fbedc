# Reads while a member is being filled

## Problem
In [one swarm at full depth](../testing/full-disks.md), 12.6% of fetches failed while a wiped member was refilled, against 3.8% without a wipe. It refused every read that was aimed at it, for most of an hour on a cheap disk.

**A wrong guess:** that workers aim at learners. The map already left a learner out of each shard's servers. There were two other causes.

- A wiped member comes back as a **voter,** and stays one as long as its copy advances. So it stayed on the list, and remained the preferred leader of its shards.
- Workers know one list for all of a swarm's shards. A newcomer joined it once it had **half** of them, and then refused the reads of the other half. That is the case after a site burns.

## Options
| option | verdict |
|---|---|
| The member passes the read to a peer | On paper. A reply is sealed with keys that only this member has, so every byte and every subscription would cross it, with a second credit window. It would help workers with old maps too |
| Demote a voter that is refilling | On paper. A swarm of five has no voter to spare, and quorums already count it as a bad disk |
| A mark in the map for each shard and member | On paper. It needs a new column, and a map update for each shard that arrives |
| **Leave it off the list until it has every shard** | Chosen. No format changes, and a refill costs two updates of the map |

The rule is in `swarmpost-directory`'s `listing.rs`. A listed member leaves when it lacks over 16 MiB, counting only shards of which it has less than half. A member that is not listed joins when none of its copies is catching up.
A swarm that holds less than that in all is filled in seconds, and keeps the old rule. The list itself is the memory, so a new leader of the directory changes nothing. A restart reports no size or nearly the whole, so it changes no map. Every shard keeps three servers on the list, as before.

Members are unchanged, and still refuse until they are current. The map is the same for all workers, so it gives no destination away.

## Result
The simulator's `workers/refills.rs` wipes one of five members, and has 40 real engines wake again and again while 26 MB is copied.

| reads that the member refused | in the first waking, by the old map | in the 20 wakings after it |
|---|---|---|
| before | 9 | 33 |
| after | 9 | 0 |

## What is left
- A worker that slept through the wipe sends its first request by the old map, and is refused once if that meets the member. A newcomer is on no old map, so a burnt site does not cost this.
- The directory hears of a wipe with the member's first reports, which takes up to about ten seconds.
- The shards that a member already has serve nobody until its last has come.
- A member that is leaving stays listed until it has given up half of its shards, and sends the readers of those elsewhere.
