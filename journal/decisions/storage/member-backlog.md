# Push-back at a member

## Problem
Past saturation, waits grew to seconds and no node pushed back. Each shard's buffers were bounded but their sum was not, and a member
peaked at 282 MB against a target of 256.

## Where the queue is
The guess was that it stood in the members. Timers from peeling to acknowledgment, in one run of each, showed that this depends on the size.

| `capacity` | sender's median wait | mean inside one busy member | that member's peak |
|---|---|---|---|
| 2 KiB, 100,000 a second scheduled | 2.1 s | 0.1 s | 122 MB |
| 11 KiB, 16,384 in flight | 0.41 s | 0.3 to 0.4 s | 379 MB |

At 2 KiB the relays are short of CPU, and the queue is in front of them. No rule in a member can see it.

## Options
| option | why not, or why |
|---|---|
| A lower most for each shard | A node with 240 shards still has no bound, and one hot shard loses rate. |
| One most for the node, refusing everything past it | Two shards that are stuck would shut all the others. |
| 16 MiB for the node, past which only shards with an even share or more are refused | Chosen. The total stays under double that, and a quiet shard is always served. |
| Refuse whenever a commit takes 0.5 s | A slow disk with ten sends waiting would turn away work that the next batch takes for nothing. |
| The same, only with 64 or more waiting | Chosen. |
| Ping each middle, and shed its onions when the pong is late | It sees the queue on that link, but each refusal still costs the member an HPKE. [The middle](../relays/push-back.md) can refuse for less, and does. |

## Result
Three runs of each, in turn, on a quiet EPYC machine; median and range. "After" also has the replicas' bound on entries in memory, and in the
last five rows the middle's push-back, so the gains are not the member's alone.

| | before | after |
|---|---|---|
| 11 KiB fill: worst member's peak, MB | 185 (161–270) | 149 (143–182) |
| 11 KiB, 16,384 in flight: acknowledged a second | 11,600 (7,000–12,300) | 10,200 (9,700–12,900) |
| the same: p99 wait, s | 1.90 (1.47–2.53) | 1.57 (1.38–1.59) |
| the same: peak of all nodes, MB | 1,630 (1,530–1,670) | 1,320 (1,230–1,370) |
| 2 KiB, `--overload 3`: share of the peak acknowledged | 1.27 (1.16–1.28) | 1.08 (1.06–1.19) |
| the same: median wait, s | 2.16 (1.94–2.19) | 2.23 (2.18–2.36) |

The overloaded rate fell, from 24,200 (24,100–28,600) to 21,800 (21,100–23,800). Nothing was pushed back in any of those six runs, so the new
rules did not cause it. The later commit's runs waited 3 to 14 s for the host's processors, against 0.2 to 1.3 s, which may have.

## What is left
When relays are the limit, senders still wait two seconds and get no push-back.
