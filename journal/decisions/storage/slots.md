# Slots for what happens to every shard at once

## The problem

A network of five nodes keeps all 960 shards on each. An election, an incarnation, a stamp or a change of members costs every member one to four fsyncs, and each was begun in all shards in the same instant.
At 100 fsyncs a second, that stopped mail for a minute ([N6017](../../bugs/N6017-one-empty-disk-stops-all-mail.md), [N6340](../../bugs/N6340-stamps-stop-an-idle-network.md), [N6341](../../bugs/N6341-a-minute-of-absence-stops-mail.md)) or for good ([N6016](../../bugs/N6016-default-shards-never-elect.md)).
The simulator delayed each job by itself, so it could not show any of this. `World::limit_fsyncs` now gives a node one queue.

## Options

| option | outcome |
|---|---|
| Let votes live longer | On paper. The deadline guards against a suspended process, and mail would still wait |
| Hold back fsyncs that have no mail, at each disk | On paper. Campaigns would still expire and begin again, and a follower cannot tell a stamp from mail |
| A fixed number of campaigns for each node | On paper. Four suit 30 fsyncs a second, but take seconds for a failover between distant sites |
| A number that follows the node's own disk | On paper. After a power cut every vote is needed, so one slow voter would bring the fault back |
| Slots for trials too | On paper. Shards that cannot elect would hold up those that can |
| A waiting candidate tells the others to stand back | On paper. One with a slow disk would keep its shards from the rest |
| **Slots that come back when the other members have done their part, and whose number follows how long that takes** | Built |

Trials stay free, and every voter that wins one waits in its own node's line, first for the shards that it is meant to lead. So a quick node takes over a slow one's share.

A node with at most 32 shards takes no slots, since one round of its fsyncs is about a second on the slowest disk that the guide allows.

| 960 shards, five nodes, 100 fsyncs a second | before | after |
|---|---|---|
| six readers have their mail after a power cut | not in 197 s | 80 s |
| the longest send while one member is refilled | 35 to 74 s | under 0.5 s |

Each is one run of a debug build on a crowded machine.

## Wrong guesses

- That pacing campaigns would do for `new-history`. Every leader first raised its term, which cost each disk an fsync for each shard before any campaign began. A leader now keeps its old term, and takes no mail, until it has a slot. It then campaigns at once.
- That a slot could cover all that follows an election. The new epoch and the settling of locks come later, and filled the queue until they took slots of their own.
- That a slot could come back once a quorum had the entry. The slowest member then fell ever further behind, and its own shards' mail waited 8.6 s while a sixth member lost its votes. A slot now waits up to 2 s for it.
- That only elections and chores strike all shards at once. So do [the questions to mirrors](../../bugs/N6461-questions-to-mirrors-never-end.md) after a loss.
- That a new history would gather its voters in one step. It added them one by one as they arrived, and a shard cost its founder about 50 fsyncs. It now waits for all who are coming.

## Tests

`many_shards` in the simulator has 200 shards on disks of 30 fsyncs a second. Seeds from 2⁴⁰ on give members 6 to 24 shards and a single slot, so that every fault meets waiting shards, and half of those seeds have disks with a capacity.
