# Two leaks taken back, and the ends of a catch-up

## Problem
Two gains of [branches](branches.md) and [sketches by length](reports-and-tails.md) showed nodes more than 0.6.0 did, and no gain may rest on that. Two classes of link seemed to have become slower. Two tests of the simulator stood within 0.7% of their limit.

Figures are median / p90 / p99 in seconds from `swarmpost-lab rehearse`, with the scenario's faults. A p99 of a few seconds moves by a third by chance. The changes were shaped on seeds 5000 to 5013.
[One patch](../../experiments/ends-and-blocks-trials.patch) has the engine's and the controller's trials for `a1a3f176`, each behind a word in the variable `X`.

## A group's picks
A guard that belongs to a group knows where its urgent post lies. A test puts that post in 24 places of a backlog of 70 kB, and counts the different claims that the guard sees. Picks by page gave 17, and blocks give at most 4.
A block has 32 KiB on a link of under 32 KiB a second, and otherwise 64. The slices of 0.6.0 had a second of the link, from 28 to 64 KiB, so a block is never finer.

| `homecoming-urgent` on `edge`, 400 workers | an urgent text | the last urgent text or post |
|---|---|---|
| by page, with a decoy | 5.2 / 6.7 / 8.4 | 8.3 / 10.2 / 11.5 |
| by block | 5.2 / 6.9 / 9.1 | 9.1 / 11.2 / 12.8 |
| **by block, after the worker's own picks** | 5.2 / 6.4 / 7.7 | 9.3 / 11.1 / 11.9 |

So an urgent post comes a second later. A member could instead shuffle the frames under a key that the guard lacks, which would hide even the block. That was not built: the short last frame would still show, and most groups' backlogs are under one block.

## A sketch's size
The request is again a function of the stored size alone, so it shows nothing more. It is shorter than it was: a sixth of the file, or 8 KiB if that is more, and never over the fifth that a sender may use.

| kB asked for, at the mean | the corpus's ten photos | sketches that fit |
|---|---|---|
| a fifth, as in 0.6.0 | 10.6 | all |
| by length, to 1 KiB | about 8 | all |
| a sixth | 8.9 | 5 of 11 others |
| **a sixth, or 8 KiB** | 9.3 | all, by their lengths |

The others are the nature photographs of Debian's `mate-backgrounds`. They are smooth, so their files are small and their sketches take up to 19%. The 8 KiB was chosen after seeing them. A longer sketch comes with the rest of its photo.
Having senders fit the new share was begun and undone. It would change the bytes that a repeated `--id` stands for.

## The tails, each alone
| what the traces showed | change | figure | before | after |
|---|---|---|---|---|
| Three backlogs in ten lose a packet in their last round trip on `geo`, and end 0.8 s late | Parity over the last window of a backlog and of its picks | 25 groups' text over its floor: the mean of 32 seeds; those over 1.10 | 1.083; 9 | 1.080; 1 |
| | | 500 texts: the mean of 40 seeds; those over 6 s | 5.75; 10 | 5.68; 3 |
| | | an urgent text on `geo`, 300 workers | 3.8 / 4.9 / 6.3 | 3.8 / 4.6 / 6.7 |
| A first read or a claim that its guard lost was asked again 350 ms after a later one's receipt | It waits 50 ms | the newest 50 on `edge`, 400 workers | 4.0 / 4.75 / 5.45 | 4.0 / 4.6 / 5.3 |
| Over TCP a missing receipt meant nothing, so a lost read left the link idle for 4.7 s | A later read's receipt starts its timer | text on `tcp-only`, 200 workers | 15.1 / 16.4 / 23.6 | 15.1 / 16.4 / 18.3 |
| | | everything on `udp-capped` | 28.9 / 32.4 / 36.5 | 28.8 / 32.7 / 35.2 |
| After a failover the backlog was asked for behind twenty groups | It goes first, unless the link is thin | everything on `geo`, 100 workers, with the 50 ms | 20.1 / 23.4 / 25.1 | 20.1 / 23.4 / 24.8 |
| The link lost a backlog's request, and QUIC sent it again 1.1 s later | It goes twice | not timed alone | | |

Parity costs every such catch-up about 0.15 s, and spares three in ten 0.8. The two tests' means move little, but their spread has halved, so another draw is far less likely to tip them. The rows for parity also have other changes to the nodes between their sides, except the last.

## Lost
- **The backlog first on `edge` too.** Everything went from 45.4 / 50.0 / 51.9 to 44.5 / 48.6 / 51.3, but live mail's p99 from 4.7 to 5.0, and a send's from 4.3 to 6.0.
- **Asking again with no wait at all.** Receipts are heard one by one, so sound reads were repeated: the newest 50's p99 rose from 5.45 to 5.9.
- **Parity at the end on `edge`.** An urgent text went from 6.0 / 7.4 / 8.5 to 5.9 / 7.4 / 8.3, which is within chance.
- **Ending the search for the rate at an overflow.** No figure of 400 workers changed. The round has ended by the time that its losses are known.

## Why a failover still costs three seconds
On `geo`, the pause is noticed after 0.25 s, and the dial follows 0.25 s later. The handshake and the verdict take 0.8 s side by side, and the request 1.0. What stood behind a lost packet comes again, and a second dead guard adds 0.9 s.
All that had been read is kept, and the new guard starts at the link's rate. One round trip would need a second guard's link to be open beforehand, which would double the guards' links in a storm.

## Every row, against 0.6.0
Seeds 7000 to 7003, on which nothing was shaped, with 50 workers each. The figures are p99. "Before" is `492bff48`, and "after" is `91f07430`, or the same changes on a slightly earlier base for `homecoming-real` on `geo`.

| | `geo`: before | after | target | `edge`: before | after | target |
|---|---|---|---|---|---|---|
| an urgent text | 9.1 | 4.9 | 5.5 | 15.3 | 7.3 | 8.5 |
| the last urgent text or post | 12.2 | 6.6 | 8 | 18.0 | **13.05** | 13 |
| text and previews | 27.3 | **28.1** | 23 | 24.6 | **23.8** | 22 |
| photos legible | 56.0 | **45.7** | 42 | 47.9 | **37.9** | 37 |
| everything, `homecoming-text` | 26.9 | **26.2** | 23 | 53.0 | **52.1** | 50 |
| the newest 50, `homecoming-real` | 3.4 | 3.1 | 3.2 | 6.3 | **6.2** | 5.5 |
| the same, `homecoming-text` | 4.4 | **3.3** | 3.2 | 6.2 | 5.2 | 5.5 |

- **Text, and everything.** The medians on `geo` are 21.9 and 20.0, with the link full. One failover or two adds 3 to 6 s. The targets counted on a [shorter envelope](../device/shorter-envelope.md) and on [reports after text](reports-and-tails.md), and neither was shipped.
- **Photos** met their target on `geo` only by showing each sketch's size. The median went from 51.1 to 40.7.
- **The newest 50.** In the traces, the slowest lost a request at a hop, a packet twice, or both packets of the guard's handshake.
- **The web app** still misses [its size](../device/web-app-size.md#a-second-look), and was not timed again. N167, N2729 and K46 were not worked on.

| everything: median / p90 / p99 | before | after |
|---|---|---|
| the cell, `homecoming-urgent` | 77.4 / 95.3 / 113 | 78.9 / 95.1 / 108 |
| the cell, `homecoming-text` | 56.9 / 67.5 / 77.0 | **58.1 / 70.0 / 79.3** |
| `udp-capped` | 27.5 / 31.9 / 36.6 | 27.6 / 32.2 / 34.6 |
| `tcp-only` | 28.8 / 29.8 / 32.2 | 28.6 / 29.8 / 31.4 |
| `policed` | 21.5 / 26.1 / 27.5 | 21.4 / 26.0 / 26.7 |
| `reordered` | 24.0 / 27.4 / 29.3 | 24.2 / 26.5 / 28.6 |
| `bloated` | 22.4 / 25.4 / 25.8 | **24.2** / 25.6 / 26.2 |
| `udp-throttled` | 35.9 / 39.6 / 43.8 | 36.1 / 39.8 / 43.9 |
| `all-capped` | 18.4 / 22.0 / 28.0 | 18.1 / 22.5 / **30.7** |
| `control` | 22.6 / 29.2 / 29.7 | 22.5 / 29.4 / 29.8 |

The loss on `udp-capped` did not show again, and on seeds 5000 to 5003 it had gone before any change. The cell of `homecoming-text` is still 2 to 4% slower, and the cause was not found. On the earlier base it took 58.6 / 68.7 / 77.2, and `all-capped`'s p99 was 28.3.
Live mail's p99 on `geo` in `homecoming-text` rose from 4.8 to 5.65, while its p90 fell from 1.5 to 1.1. That was not traced.

**Real processes have not confirmed any of this.** Six paired runs were cut off by a time limit that was too short, before their reports.
