# How many shards a new network gets

## Problem
The README's `network init` made 48 shards and said nothing. They are fixed for good, and load is uneven below three for each swarm, so that
allowed 96 storage nodes. A pilot would have learned it only when it had grown, and the one way out is a new network.

## What shards cost the smallest network
Five storage nodes hold every shard, so this is the worst case. The lab ran release 0.2.0 with `nodes = 9` and 300 workers, once for each figure, on a
shared 32-core machine at a load of 20 to 50. CPU and memory are over 20 s. The last column is from a run at 100 sends a second that kills the busiest leader.

| shards | allow storage nodes | founding | idle CPU of one storage node | memory of all 14 nodes | storage CPU at 200 sends/s | longest send wait after a kill |
|---|---|---|---|---|---|---|
| 48 | 96 | 0.5 s | 0.7% | 297 MB | 17.8 s | 0.03 s |
| 192 | 384 | 1.4 s | 1.2% | 316 MB | 17.8 s | |
| 384 | 768 | 2.6 s | 1.9% | 339 MB | 20.2 s | 0.10 s |
| 768 | 1,536 | 2.2 s | 3.2% | 398 MB | 20.2 s | |
| 960 | 1,920 | 2.8 s | | | | 0.18 s |
| 3,600 | 7,200 | 9.2 s | 24% | 811 MB | 45.3 s | 1.2 s |

## Choice
960, the least round number that reaches the fleet which the product is for. Between the rows, it costs about 4% of a core and 25 MB for each node.

| option | why not |
|---|---|
| keep 48, and print the limit | a pilot rarely knows its future, and the mistake cannot be undone |
| 3,600, the twelve for each swarm of a full fleet | a pilot misses the 0.5 s target for a killed leader, and idles at a quarter of a core |
| split shards later | cursors, order and seen IDs all belong to a shard's log; much work to save 4% of a core |

Not measured: a failover of 960 shards on spinning disks, where each election takes its own fsyncs.
