# A backlog on a branch, and frames that the worker picks

## Problem
An urgent text waited for whole [slices](urgent-first.md) of up to 64 KiB, about a second apiece. Each slice also cost an onion, which is 700 bytes of a thin way up and three more hops that may fail.
The swarm must not learn which mail is urgent, and the guard must not learn the mailbox.

Figures are median / p99 in seconds from `swarmpost-lab rehearse`, with the scenario's faults and 200 workers a class. A p99 is the third worst worker, and moves by a third by chance. "Before" is `a64002da`.

## The floor
On `geo` the newest 50 are in at 2.2 s. Marks for 1,750 items are 10.5 kB, or 0.17 s. Telling the guard takes a round trip of 0.65 s, and each pick is two frames, or 0.13 s. So the first urgent text can come at 3.15 s, and the median of four or five at 3.4.
On `edge` the sum is 4.0 + 0.2 + 0.5 + 0.28 a pick, or 5.3 with a decoy. There the claim also queues behind twenty groups' requests.

## Options
| option | verdict |
|---|---|
| Smaller slices | An earlier trial of 24 KiB gave 5.1 / 8.1 on `geo`, for two and a half times the onions |
| A second read for the whole backlog, which the guard holds | As fast for the worker's own mailbox, but each group pays a second onion and its failures. Not built |
| All on the read's own stream, reordered by the guard | At 1% loss a QUIC stream on `geo` stands still a third of the time, and picks and live mail would stand with it. Not built |
| Frames that the guard flags within one circuit | A poll's end would have to wait for the backlog, and a subscription's live mail too. Not built |
| Whole items in each frame | Padding to one size wastes a tenth, and frames of many sizes let a guard mark a mailbox. Not built |
| The guard cuts long frames anywhere, and the worker reads them without their tags | Free of overhead, but a guard could change a message's date. Not built |
| **A second circuit that the member opens, and claims** | Chosen |

A branch is an ordinary circuit with its own credit and end, so the middle needed twenty lines, and the transport none. A claim is an onion with no route, so it has a stream, a priority and timers like any read.

The member makes each page twice: once to measure it, so that the marks can say in which frame it begins. Each frame also says where its first reply begins. Without that, a wrong offset would have the reader parse bytes that a sender chose.

A picked page is shown and then forgotten, until its turn comes. Slices were kept ahead, so a request after a cut showed the member where they lay. With picks kept ahead in the same way, the member in `curious` is right 70 times in 80. As shipped it is right 45 times, where chance gives 45.

## Result
`homecoming-urgent`, seeds 3000 to 3007, on which nothing was shaped but the last row of the next table.

| | `geo`: before | after | `edge`: before | after | the cell: before | after |
|---|---|---|---|---|---|---|
| an urgent text | 6.0 / 9.5 | 3.6 / 5.4 | 8.9 / 24.1 | 6.3 / 11.6 | 17.1 / 29.0 | 9.1 / 24.3 |
| the last urgent text or post | 7.3 / 12.2 | 4.2 / 6.8 | 10.3 / 27.6 | 8.2 / 12.6 | 29.9 / 52.6 | 24.5 / 48.3 |
| the newest 50 | 2.2 / 3.3 | 2.2 / 3.3 | 4.1 / 7.7 | 4.1 / 7.2 | 6.5 / 11.7 | 6.8 / **15.5** |
| everything | 18.4 / 24.3 | 18.2 / 24.6 | 40.8 / 53.0 | 40.3 / 52.1 | 71.5 / 102 | 71.8 / **109** |
| onions, and kB up, at the median | 47; 63 | 20; 48 | 60; 81 | 32; 66 | 96; 108 | 76; 96 |

The cell's two worse figures were run again on seeds 3008 to 3015. The newest 50 went from 6.8 / 21.3 to 7.0 / 18.7, so that p99 was chance. Everything went from 79.5 / 103 to 80.2 / 104.
Its p90 rose on both sets of seeds, from 90 to 95 and from 92.5 to 95.5, though no more bytes came. The cause was not found.

`homecoming-text` has no urgent mail, and its times are unchanged: everything took 20.7 / 26.2 and now 20.6 / 26.4 on `geo`, 43.4 / 53.3 and 44.0 / 52.1 on `edge`, and 57.0 / 76.0 and 56.7 / 74.5 on the cell.
In `homecoming-real`, text and previews went from 22.1 / 29.2 to 21.7 / 26.6 on `geo`, and from 18.3 / 27.5 to 18.5 / 24.9 on `edge`. Both ran on seeds 2000 to 2007, before the last row of the next table.

In `hostile-links`, with 100 workers a class, the median of everything stayed within 1%, or fell by up to 7%. Its p99 rose from 36.2 to 40.3 on `udp-capped`, where that is the second worst worker, and by at most 4% elsewhere. The onions fell to about a third.

The tail on `edge` misses its target of 8.5, which is about its p90. The worst workers that were traced had a handshake of 2.5 s, or lost the same packet several times, or lost a request and then its repeat.

## Sizes, each alone
| | an urgent text | the last urgent | everything | kB down |
|---|---|---|---|---|
| `edge`, seeds 2000 to 2007, before | 8.5 / 22.1 | 11.7 / 22.0 | 45.6 / 64.4 | 620 |
| frames and pages of 2 KiB | 6.0 / 9.5 | 7.8 / 13.4 | 45.3 / 62.1 | 630 |
| pages of 4 KiB in those frames | 6.3 / 9.6 | 8.2 / 10.9 | 45.7 / 62.9 | 627 |
| both of 4 KiB | 6.7 / 9.8 | 8.7 / 12.0 | 46.1 / 63.6 | 613 |
| the cell, seeds 3000 to 3007, before | 17.1 / 29.0 | 29.9 / 52.6 | 71.5 / 102 | 525 |
| 2 KiB | 9.3 / 20.6 | 22.1 / 46.9 | **73.0 / 109** | **539** |
| 4 KiB | 9.7 / 22.6 | 23.2 / 50.5 | 70.5 / 100 | 519 |
| 2 KiB for the worker's own, and 4 for groups: chosen | 9.2 / 20.1 | 23.1 / 50.2 | 69.8 / 108 | 522 |

A frame costs 44 bytes and a page about 33. An item's kind and length now take one byte in place of four, which wins back 0.7%.

Short backlogs still ride in the first answer. Sending every group's backlog of over 2 KiB on a branch took everything on the cell in `homecoming-text` from 56.0 / 73.4 to 59.1 / 81.1, and gained nothing for live mail.

## The guard
Sixty workers on `geo` each fetched 900 kB of three groups from real processes, in debug builds that ran side by side. The machine was too busy to time their waits.

| two read guards | CPU, s | peak memory, MB |
|---|---|---|
| slices | 3.7 | 65 |
| branches | 3.8 | **88** |
| and waiting frames cut at a power of two | 3.8 | 69 |

A frame of 4 KiB with its header is 4,103 bytes, for which the allocator sets aside 5,120. An earlier pair of runs gave 3.5 s of CPU for both.
A branch holds at most 1.3 MB on a thin link and 3 MiB on any, as slices did. `storm-one-machine` has almost no backlog that is long enough for one.

## Wrong guesses
- **"A claim can keep a read's timers."** Later streams pass one whose packet is lost twice, and giving it up threw away frames that the guard had. A claim now waits six round trips for that.
- **Marks that were asked for again went at the backlog's priority,** and so came after every group's backlog: 22 s for one urgent text on `edge`. They now go with the groups.
- The first fix of that also raised a plain backlog's priority, for a worker who knows nobody. An old test caught it.
- A guard answered a stray `Branch` from any node with a `Close`. The fuzzer's samples caught it.

## Left
- A guard that belongs to a group sees more exactly where that group's urgent post was picked: one of two pages, where it saw one slice. That was [taken back](ends-and-blocks.md).
- On the cell, an urgent post waits for its group to be asked at all, which takes about a second for each group.
- After a cut, one request brings all that is left of a backlog. If the guard loses that request, the text waits about 3 s while files fill the link.
