# Running on full disks

**Problem.** Every run of the fleet had nearly empty disks. Filling them through onions would send 8 TB over the network, would trip the rationing of a disk that fills in a day, and could not make mail old.

## How the disks are filled

| way | why, or why not |
|---|---|
| Sends through onions | On paper: all of it is new, so nothing expires, and relays must carry 1.3 TB |
| One real copy of each shard, and five that are made up on demand | On paper: it stores more mail, but five sixths of the bytes never meet a disk |
| Logs that are written before the first start | On paper: the directory picks the swarms, and a log names its members |
| **Found the network, kill it, and append to each log** | Built, as the scenario's `[stock]` |

All members of a shard must write the same entries at the same indexes, and machines share nothing but the seed. So the lab waits until every shard is idle under its preferred leader, and kills all nodes at one moment.
A clean stop would hand leaderships over, and leave the logs of different lengths. Each machine reports where it began, and the checker fails a run in which two differ.

The stock has mailboxes of its own. In workers' mailboxes, the final drain would read all of it through onions. So the stock deepens the logs, the index, the scrub, expiry and every copy, but a waker's own ten messages lie near the log's end.
Every shard has the same bytes, since the fleet's skew would overfill some machines of 32 GB. Levelling is therefore not put to the test here.

## One swarm at full depth

**The question for separate machines.** With 27 GB of real bytes on each of six members, and a sixth of that in memory, does a swarm keep its waits, its memory and every byte through a storm, expiry and a refill? One machine here has neither the 190 GB nor so small a cache.
