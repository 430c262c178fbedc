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

The borrowed machines had 25.6 GB free, so the members held **21 GB** of bodies and not 27: 1.87 million messages, in 22.7 GB of disk. This is `full-swarm.toml` at `accd39d8`, once, beside one run with no stock and no wipe.
Six machines had one core and 4 GB each, and one with four cores ran the rest. It all took about 4 core-hours.

| | full | empty |
|---|---|---|
| writing the stock; building the indexes from it | 56 s; 54 s | |
| the storm's catch-up, median / p99 of 133 wakers, s | 2.05 / 5.8 | 2.03 / 7.0 |
| sends before the storm, median / p99, s | 0.50 / 3.4 | 0.50 / 4.0 |
| sends after it | 0.51 / 3.7 | 0.52 / 3.7 |
| sends during the refill | 0.57 / 3.8 | |
| the refill on the cheap disk; with its limit lifted | about 8 MB/s; about 130 | |
| a member's heap, sampled every 10 s and read every 40: serving; being filled | under 40 MB; 85 | |
| failed fetches | 12.6% | 3.8% |

No promise was broken. All 72 copies were whole and right to the byte, the refilled ones included, and 9,927 messages were read through onions. Depth costs the waits nothing that this run can show, since lost hops and the files' own bytes make the tails.

**The refill cost readers a retry.** For as long as a member was being filled, the reads that were aimed at it were refused, and went to another member. That was 107 of the 174 failed fetches. [Workers no longer aim at it](../storage/reads-during-refills.md).

**A wrong guess.** The sample was first read in batches, each of which waited for its slowest read. With 2% of hops lost, nearly every batch met the lab's timeout of 15 s, and the sample took 12 minutes.

**For the whole fleet.** Five members of 4.4 GB take 24 GB of such a machine, which leaves no room for a repair. So it takes four to a machine, and a number of shards that the swarms divide.

## A twentieth of the fleet

**The question for separate machines.** With four members of 4.4 GB on each core and 4 GB of memory, is the storm's p99 within 1.25 times that on empty disks? And what does each stage cost, so that the whole fleet's run can be sized?
One machine here has neither the 450 GB nor so small a cache. The smallest cluster is 24 machines of one core for members, one of eight for relays, two of eight for workers, and one for the checker and the directory.

| run, each once | commit | relays' and workers' machines | the storm's catch-up, median / p99, s |
|---|---|---|---|
| full disks | `ac76c455` | 1; 2 | 10.4 / 15.4 |
| full disks, and one site of five burns 3 s into the storm | `ac76c455` | 2; 6 | 3.4 / 8.7 |
| empty disks, with mimes | `d9ba8582` | 2; 4 | **2.1 / 5.1** |
| full disks, with mimes | `d9ba8582` | 2; 4 | 6.0 / 9.6 |
| the same, with one relays' machine exchanged | `d9ba8582` | 2; 4 | **2.4 / 4.9** |

All five passed. The full disks held 426 GB in 288 copies, and every byte was right. They took about 63 core-hours together.

**Full disks cost the storm nothing that these runs can show,** against a target of 1.25 times. The fourth run says 1.9 times, but the host of the middles' machine took 49% of its time even before the storm, and 1% and 2% in the runs beside it. That is why it was repeated, and both stand here.
The first run measured the lab: a waker cost 75 ms there, and the workers' 16 cores were full for 14 s. That led to [mimes](mimes.md).

In the fire's run a send on `mobile` took 0.56 s at the median and 1.3 to 1.9 at p99 before the storm, and 0.54 and 1.2 to 1.6 during the repair. A member's heap was 45 MB at the median and 164 at most, against 21 and 109 on empty disks.
That run also [filled one disk](../../bugs/N4780-repair-fills-a-disk.md), which no check noticed. It showed only in the machines' samples.

## The whole fleet

**The question.** Does the whole fleet keep its promises and its waits when its disks are full and cold, and a site burns in the storm? `fleet-full.toml` asks it.
It needs 450 machines of one core for members, 21 of eight for relays, 32 for workers, and one for the checker and the directory. By the twentieth's stages that is 9 minutes at 626 cores and 10 at 882, or about 240 core-hours.

It ran once, at `a9349f50`, which lacks [the fix for followers on a hot swarm](../../bugs/N4820-followers-lose-a-hot-member.md): the build was taken from main a few minutes before that landed. It cost 289 core-hours.
Only 500 machines were lent, so four of the 32 shares of workers ran beside send guards. In the storm the hosts took 12 to 20% of the machines' time on average, and up to 63% of one's.

**What was stored:** 1,334 GB of mail in six copies, which is 8.0 TB, or 4.4 GB on each of 1,800 members. Writing it took 91 s, and the network was calm again 207 s later. The harder reading, 8 TB before replication, was not run.

**No check failed.** All 585,293 sends were acknowledged. The fire took 400 nodes. The 4,592 copies that were left or begun held 6.62 TB in 590 million messages, and every byte was right. Every shard had at least four whole copies, and 10,650 messages were read through onions.

| median / p99, s | measured | target for the p99 |
|---|---|---|
| the catch-up of 398 whole wakers | 21.8 / **43.3** | 15 |
| their newest mail | 2.5 / 10.4 | |
| the catch-up of 39,402 mimes | 25.2 / 142 | |
| a saved text, to a follower | 0.09 / **9.3**, and 29 at worst | 5 |
| a send on `mobile`: before the storm | 0.56 / 1.3 | |
| in the 10 s of the storm and the fire; in the next 10 | 0.75 / 5.9; 0.63 / 2.3 | |
| during the repair | 0.60 / 1.5 | 1.5 times calm |
| three days on `geo`: the newest 50; text and previews; everything | 5.3 / 14.5; 28 / 45; 144 / 178 | |
| a member's peak heap, in MB | 49 / 100, and 116 at most | 256 |
| failed fetches | 15% | |

**The disks are not the limit.** Members' machines waited for the disk 1% of the time, and were idle for 56% of the storm. The repair began after 60 s and copied 24 GB in the measured time. The fullest machine kept 1.4 GB free, with [N4780](../../bugs/N4780-repair-fills-a-disk.md) fixed. The run ended long before the repair did.

**The hot swarm is.** The fire left `all-staff` five members, on five shared cores. Each opened 72,000 to 93,000 onions, where the next busiest, the book's, opened 21,000. Whole wakers reached that group's end evenly between 3 and 44 s, as from a queue.
Of the 5,950 texts that reached a follower over 6.2 s late, 5,500 were posts to `all-staff`, and all were saved in the storm's first 21 s.

**The pass says less than it seems to.**

- The checker excuses followers until a fault of over two nodes has ended, and a fire never ends. So the five seconds were not judged after it. The waits above show that they did not hold during the storm.
- The mimes' tail is very likely the lab's. A mime leaves a guard only when its link closes. About a fifth of the read guards burnt, over a tenth of the mimes had no message for two minutes, and no whole waker took over 44 s. Mimes that were stuck also took their load off the hot swarm, so the whole wakers' waits may be too short.
- The report calls the wakers starved, and the mimes unlike the whole ones.
- Reads were still aimed at burnt members until the map dropped them. That is very likely the 61,000 fetches that found a member unreachable, and each cost a retry.

**What stands in the way** is that 60,000 people read one mailbox from one swarm. Read copies on other nodes, with an end that the home swarm vouches for, would spread that. They are not built. After them the read guards' packets are the limit, at [about 12 s](where-the-time-goes.md) on seven machines.
