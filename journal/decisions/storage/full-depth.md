# Full depth on a real swarm

## Problem
[The index](index.md) had been measured on one member with no network. Nothing showed that a swarm of the shipped binary stays flat
with depth, that space is steady under expiry, that moves copy no more than they must, or that an old map is free. Its figures are among
[those of earlier releases](../../checks/earlier-figures.md#storage-performance).

## Fitting it on one machine
Five stores of 27 GB and a sixth to fill are 162 GB, and there were 35 GB of disk and 70 GB of memory to use. The index cares about the
count, and the log about the bytes, so the two were run apart: 2.3 million small messages on disk, and 610,000 of the mean size in memory.

## The one thing that changed: the map went first
A link sends replies before notices, so an old map was expected to cost nothing. But the guard sent the update at the hello, when there was
no reply yet to put first. By the time there was one, the update filled the link's queue and the congestion window.

| delay that a 19.7 kB update adds to the first fetch / send | `mobile` | `geo` | `edge` |
|---|---|---|---|
| sent at the hello | 0.035 / 0.025 s | 0.17 / 0.17 s | 1.37 / 0.65 s |
| sent after the first reply, or after a second | 0.002 / 0 s | 0 / 0 s | 0 / 0 s |

Updates of up to 1 KiB, and a new worker's whole map, still go at once. The price is up to a second for a worker that asks nothing, or
whose map is too old to ask with. Having the worker ask for the update would need a new message, and was not built.

## Sends during a fill
The first run gave a p99 of 1.9 times the usual. The pace is for each sender, so the new member was taking 293 MB/s, and the guess was
that a lower pace would cure it. It did not.

| data | pace of each sender | filled at | p99 before, during | load |
|---|---|---|---|---|
| one disk | 100 MB/s | 293 MB/s | 9.5, 18.0 ms | 40 |
| one disk | 100 MB/s | 358 MB/s | 3.8, 18.1 ms | 7 |
| one disk | 25 MB/s | 86 MB/s | 3.6, 8.9 ms | 14 |
| memory | 25 MB/s | 94 MB/s | 3.1, 3.2 ms | 3 |
| memory | 100 MB/s | 334 MB/s | 7.1, 4.5 ms | 9 |

Without a disk the copy costs the others nothing that shows, so the leaders' threads are not the cause. That leaves the disk which all six
share, and which real members do not. The default pace was left alone. All five runs came before a swarm's moves were spaced a second apart. The first row also shows a busy machine flattering a ratio.

## Memory follows load, not depth
2.3 million small messages peaked at 92 to 123 MB, and a quarter as many of 11 KiB at 248 and 282 MB. Both fell to about 70 MB when idle in
the last runs. Twelve shards may each keep 16 MiB of recent entries, which is 200 MB, and that was taken for the cause. With 8 MiB the
peak was 250 MB, inside the earlier spread, so the change was dropped. No heap profile was taken. [Push-back](member-backlog.md) has what came of it.

## Expiry looked like a leak
Over eight retentions, space and memory rose a little in each. Thirty retentions of small messages, where the index matters most, showed a
saw-tooth from the ninth on: expired rows go only when tables are merged.

## Measurements that went wrong
- The old-map measure first kept its 250 relays running. They link to each other, and with other work the load average passed 400. That
  spoiled what ran beside it: a rolling restart was invalid because its driver ran 1.1 s late, though every send was saved, and a fill
  was refused for lack of a quorum. Both were run again unchanged. The relays are now killed once they are in the map.
- The first retirement took a node from a swarm of six, which copies nothing. It now takes one from the smallest swarm.
- The load fails if over one request in 1,000 is dropped, and a replay filter's false alarms drop about one in 8,000 during a fill. With
  `--seconds 1` a single one ended a run.
