# Depth after the redesigns

## Problem
[The last deep swarm](../decisions/storage/full-depth.md) came before files of heads, custody and mirrors. Its messages of real size were kept in memory, and no real client caught up from it.

## What was run
There were 25 GB of disk for 20 minutes, so six members could have 4 GB each: **13% of the real 27 GB**. The program was a release build from just after `581b612f`, on 32 cores and one virtual ext4 disk, which all nodes shared with builds and tests.
**The load average was 130 to 380**, so times are upper bounds and ratios are rough. [`depth-of-0.5.0.py`](depth-of-0.5.0.py) runs `swarmpost-lab cost depth --bytes 11264`, and has real workers write four backlogs throughout the fill.

| | 114,000 messages | 296,000 messages | target |
|---|---|---|---|
| sealed bytes on each member | 1.4 GB | 3.6 GB | 27 GB |
| load average | 130 to 190 | 195 to 380 | |
| disk for each sealed byte | 1.05 | 1.09, with the real workers' mail | 1.15 |
| a member's memory at its peak, and idle | 113 and 51 MB | 118 and 81 MB | 256 MB |
| serving after a kill, with no page cache, worst of five | 0.26 s | 0.42 s | 3 s |
| median send, empty and deep | 9.9 and 9.5 ms | 10.6 and 14.8 ms | |
| cold catch-up of 2,500 messages, 28 to 33 MB, four readers on loopback | | 1.6 to 2.4 s, every byte right | |
| what all nodes read from the disk meanwhile | | 119 to 156 MB | |
| a sixth member is filled, under 500 sends a second | **98 MB/s**, in 16 s | not finished | 100 MB/s |
| p99 send wait before and meanwhile | **25 and 186 ms**; none failed | | 1.5 times |

"Cold" means that the nodes' files were dropped from the page cache. The machine's host may still have had them.

## What went wrong
- The first fill ended after 80 s with 954 of about 240,000 sends `unknown`, at a load of 306. The lab's load never tries again, so that ended the run before its count of mail. Its logs were not kept, and the cause is not known.
  A change of leader would give that, since 1,024 sends are in flight. The next two fills had none.
- The larger run was stopped in its refill, when it reached 24.5 GB. The smaller was run for that figure alone, and was stopped by the clock before its last count. Both passed the count after their fills.
- In the seconds after the script had paused the lab for its workers, the median send took 167 ms. A pilot of 21,000 messages did the same, and the run without the script did not, so depth is not the cause. The table has the later probe.
- A second catch-up was meant to be warm, but nodes still read 55 to 78 MB. Any member may serve a read. This disk also reads 8 MB ahead, which may be why a cold one reads four times its bytes.

## What follows for 8 TB
That is 300 swarms of this kind, each 7.5 times as deep. All of this is arithmetic.

- **A restart** reads each log's tail and the index's checkpoint. Even if all of its 0.42 s grew with depth, it would take 3.2 s. On a disk of 12 MB/s it was already counted at about 4 s.
- **A refill** of 27 GB takes 4.6 minutes at 98 MB/s, and 38 at 12 MB/s. A host whose ten members share such a disk takes over six hours.
- **A catch-up** of 31 MB takes at least 2.6 s of that disk, and 10 to 13 s if it reads as much as here. Measure with a smaller read-ahead first.
- **Memory** at its peak followed the load. Idle memory rose by 30 MB between the runs. If that were all depth it would pass 256 MB, but the earlier swarm idled at 68 MB with the full count of messages.

Not run: a swarm at 27 GB, members with a disk each, a real cheap disk, many cold readers at once, and expiry at depth.
