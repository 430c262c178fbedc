# What the slowest workers wait for

## Problem
After [the last changes](ends-and-blocks.md), four figures were 2 to 18% worse than 0.6.0's, and none had been traced. Six targets for the p99 were missed.

Figures are seconds from `swarmpost-lab rehearse`. The work was shaped on seeds below 103, and judged on seeds from 8000.
[One patch](../../experiments/slowest-workers-trials.patch) has every trial, each behind a letter.

## The four losses were chance
They had rested on four mailboxes each. Here are 24 to 48, with 25 workers for each. Cells are the mean, and then the median / p90 / p99.

| | workers | `492bff48` | `6c44fb77` |
|---|---|---|---|
| everything on the cell | 1,000 | 57.4; 57.1 / 68.1 / 75.9 | 57.1; 56.6 / 68.2 / 76.8 |
| everything on `all-capped` | 1,200 | 16.7; 16.3 / 21.4 / 27.0 | 16.6; 16.1 / 21.4 / 26.7 |
| everything on `bloated` | 600 | 24.0; 23.2 / 31.4 / 32.1 | 24.1; 23.3 / 31.6 / 32.4 |
| live mail on `geo` | 800 | 0.69; 0.6 / 1.1 / 2.8 | 0.70; 0.6 / 1.1 / 3.0 |

What is real is 1% more bytes: 437 kB for 434 on the cell, and 1,128 for 1,117 on `bloated`.
That is about what a branch's short frames and the parity at a backlog's end should cost. On `bloated` it is 0.1 s of everything, and the text comes 0.3 s sooner.

Live mail's tail on `geo` is an accident of the scenario. Half of the read guards pause 20 s after the waking, which is just when the median worker finishes. A text that is saved in that last half second counts as live mail.
But its reader is idle by then, and misses its guard only at the next pulse, 4 s later. One busy mailbox gave waits of 8 to 9.5 s in that way, and its seed's p99 was over 8. That is the likeliest reason why four seeds can differ by a fifth.

## A failover on `geo`
The slowest workers have all lost their guard. A rehearsal has six read guards, so `homecoming-real` takes a third of them at once, and `homecoming-text` half.
One worker in twenty then loses all three of its own, so the p99 is not of one failover but of the worst kind.

| from the last packet to the next mail | seconds | could be |
|---|---|---|
| the silence is noticed | 0.25 | |
| two rounds of probes, before the dial | 0.25 | 0.1, since the verdict then comes last |
| the handshake | 0.8 | 0, with a second link kept open |
| the request, and the fleet | 1.0 | |
| what stood behind a lost packet, and comes again | 0 to 0.9 | |
| a second dead guard: a knock's round trip | 0.9 | 0.4 now |
| a third: more knocks, and a stranger's welcome | 1.5 more | 1.85 for both now |

A second link would save the handshake only if the worker left its guard on half a second of silence, with no verdict. Each short outage would then cost it all that is in flight, and twenty subscriptions. It was not built.

## Each change alone
The scenarios were shortened: 1,100 messages on `geo` and 200 on `edge`, with the guards struck 7 or 8 s in. Rows without a failover have 700 and 300, and hops that fail. Each side has 800 workers, or 1,200 for a failover on `edge`.
Cells are the mean / p90 / p99 of the wait for all text.

| change | where | before | after | |
|---|---|---|---|---|
| `s`: a stranger is asked before its welcome, if the last link has only just fallen silent | text, `geo` | 13.09 / 15.6 / 17.5 | 13.05 / 15.5 / 17.0 | shipped |
| | text, `edge` | 21.22 / 26.4 / 28.9 | 21.19 / 26.3 / 28.8 | |
| `e`: both other guards are dialled, on a long link with a wide way up | text, `geo` | 13.09 / 15.6 / 17.5 | 13.02 / 15.3 / 17.35 | shipped |
| | real, `geo` | 11.85 / 13.8 / 16.2 | 11.83 / 13.8 / 15.9 | |
| `c`: a claim with no receipt is made again after 125 ms, and not 2 s | no failover, `geo` | 9.01 / 9.7 / 10.5 | 8.99 / 9.7 / 10.3 | shipped |
| | no failover, `edge` | 20.37 / 22.8 / 24.5 | 20.37 / 22.8 / 24.4 | |
| `r`: any read with no receipt is given up a round trip sooner | no failover, `geo` | 9.01 / 9.7 / 10.5 | 8.99 / 9.7 / 10.1 | lost |
| `g`: after a failover the backlog goes before the groups on `edge` too | text, `edge` | 21.22 / 26.4 / 28.9 | 20.89 / 25.9 / 28.7 | lost |
| `m`: more comes behind the newest, if the groups are few | real, `geo` | 11.85 / 13.8 / 16.2 | 11.98 / 14.1 / 16.1 | lost |
| `j`: a branch's frames have 4 KiB at least | the whole cell, 1,000 workers | 57.1 / 68.2 / 76.8 | 57.3 / 68.2 / 77.2 | lost |

On a link that loses nothing, the three that shipped take a failover past two dead guards from 3.6 s to 3.15, one past three from 5.1 to 4.55, and a lost claim from 2.05 s to 0.45. Each has a test.
The second dial costs 5 kB, and a guard's handshake. Phones on a cellular link do not make it, so a storm does not grow.
A claim that was late also stayed so after its receipt had come, and was given up some seconds later if its frames were still behind the groups'. It now waits like any other.

## Lost, and wrong guesses
- **`r` looked like the best of them.** But a test's seed lost a receipt on the link, and the read was given up with 1.5 s of its answer already in. Links do lose packets, while only the lab's guards lose a request that they have acknowledged. A claim is safe to repeat, since the first stays open.
- **`g`** lost as it had before: live mail's p99 went from 5.45 to 5.6, and a send's from 5.4 to 5.7.
- **`m`** gained 0.2 s on the five seeds that shaped it, and nothing on 32 others.
- **Dialling at the first probe (`d`)** gained nothing in 125 workers. Knocks then joined the first round, witnesses took turns, and the verdict came a round trip later.
- **No early probe of the round trip (`f`)** gained 0.13 s at the mean. But a link that comes up behind an upload measures too long a round trip. One such guard overflowed its worker's queue, with 150 lost packets in 3 s, and by the code only that probe would end it.

## All text before small reports
This is the only lever left that is as large as the gap: 3.4 s of text on `geo`, and as much of the sketches. It was looked at again, and not built.

[Reports as parts](reports-and-tails.md#small-reports-after-all-text) make everything 1.7 s later on `geo` and 5 s on the cell, which misses another row and the rule that the cell gets no worse.
A branch with the short items first costs no bytes. But the slowest workers are just those who lose their guard in the middle, and they would fetch all text again, unless the store kept pages with holes in them.
That is a new stored form, a new request, and a `fetch` that prints nothing until the end.

## Every row, against 0.6.0
These are seeds 9000 to 9015, on which nothing was shaped, with 400 workers a class. Cells are the median / p99 / worst, and missed targets are in bold.
"Before" is `492bff48`, with the figure `PhotosLegible` added to its lab. "After" is `6d47caf7` with the changes above and the fix of N2729. Each was run once.

| | `geo`: before | after | target | `edge`: before | after | target |
|---|---|---|---|---|---|---|
| an urgent text | 6.0 / 11.3 / over 17 | 3.7 / 5.15 / 6.2 | 5.5 | 8.7 / 14.3 / 24.9 | 5.8 / **8.8** / 10.1 | 8.5 |
| the last urgent text or post | 7.9 / 15.4 / over 17 | 4.7 / 6.5 / 7.2 | 8 | 10.8 / 25.75 / 27.2 | 8.7 / **21.5** / 25.5 | 13 |
| text and previews | 22.3 / 27.8 / 30.8 | 21.8 / **26.7** / 27.8 | 23 | 18.1 / 25.5 / 29.3 | 17.9 / **24.4** / 28.4 | 22 |
| photos legible | 51.6 / 57.3 / 57.9 | 41.0 / **46.5** / 48.0 | 42 | 38.9 / 50.6 / 51.6 | 31.4 / **40.2** / 42.1 | 37 |
| everything, `homecoming-text` | 20.3 / 26.1 / 26.9 | 20.2 / **25.8** / 27.6 | 23 | 43.4 / 55.9 / 58.4 | 43.7 / **54.0** / 55.8 | 50 |
| the newest 50, `homecoming-real` | 2.3 / 4.7 / 6.1 | 2.3 / **5.0** / 5.4 | 3.2 | 4.4 / 6.0 / 7.2 | 4.5 / **6.2** / 6.9 | 5.5 |
| the same, `homecoming-text` | 2.2 / 3.45 / 3.5 | 2.2 / **3.3** / 4.3 | 3.2 | 4.0 / 7.3 / 9.9 | 4.0 / **6.0** / 9.4 | 5.5 |
| live mail, `homecoming-text` | 0.6 / 2.4 / 8.4 | 0.6 / 2.5 / 7.9 | | 0.7 / 4.5 / 8.5 | 0.6 / 4.3 / 9.0 | |

On the cell, everything took 56.4 / 76.75 / 84.4 before, and 56.8 / 77.4 / 81.4 after. Its newest 50 took 6.8 / 17.8 / 23.2, and 6.8 / 18.7 / 24.2. The hostile links were not run again after these changes.

Two figures are far above those of earlier seeds, on both sides, and were not traced: the last urgent post on `edge`, which was 13.05, and the newest 50 of `homecoming-real` on `geo`, which was 3.1. So four seeds had flattered them.

## On real processes
`homecoming-text` ran on 32 cores, in turn with `492bff48`, on seeds 9100 to 9102. It was halved to 50 workers a class, and its measured time was cut to 60 s. Both were release builds without link-time optimisation.
Cells are the median / worst of each run.

| | `492bff48` | after |
|---|---|---|
| the newest 50, `geo` | 2.5 / 5.3; 2.4 / 6.5; 2.4 / 6.05 | 2.4 / 5.2; 2.3 / 3.75; 2.4 / 4.8 |
| all text, `geo` | 30.1 / 41.7; 29.1 / 33.8; 26.7 / 34.6 | 32.7 / 41.7; 26.6 / 29.8; 26.35 / 37.5 |
| the newest 50, `edge` | 4.0 / 6.3; 4.5 / 6.3; 4.05 / 6.1 | 4.1 / 6.4; 4.0 / 6.7; 4.0 / 6.5 |
| all text, `edge` | 45.5 / 50.8; 44.7 / 53.1; 44.9 / 52.2 | 45.6 / 52.8; 43.6 / 50.4; 43.7 / 54.2 |
| the newest 50, the cell | 7.4 / 22.8; 7.4 / 26.3; 7.5 / 23.3 | 7.5 / 21.9; 7.2 / 18.1; 7.5 / 23.35 |
| all text, the cell | 57.7 / 76.5; 59.1 / 73.1; 58.7 / 73.1 | 59.8 / 76.65; 58.6 / **84.5**; 57.2 / **84.5** |

Every run passed its checks, with no violation. The first of `492bff48` met its time limit after it had written its report.

The medians on `edge` and the cell are within 6% of the rehearsed ones for all text, and the two versions do not differ. **`geo` is not confirmed:** its text took 26 to 33 s on both sides, against 20 rehearsed.
The lab called that class starved in all six runs, and `edge` in five, and the machine's host withheld cores too. That is the likely cause, but no run has shown it. The cell's slowest worker was 11 s later in two runs of three, which was not traced.
