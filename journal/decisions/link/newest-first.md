# Newest first

## Problem
A returning worker's mailbox came in order, so the newest message came last: 45 s on `geo`, and mail sent meanwhile waited 37 s. But `fetch`, drops, gaps and
group notices all rely on the swarm's order.

## The store: rows set aside
| option | why not |
|---|---|
| provisional rows, replaced when the cursor passes | `save`, `delete` and the page would lose their message, and a program would see it twice |
| the next row, at once | `row` would no longer give the swarm's order, which is promised |
| **a row for each item in the gap, set aside beforehand** | a lower row can appear after a higher one, so a program must resume from `delivery` |

Pages ahead are kept as they came, and later go through the same code as any page. What is held is read from those pages, so a lost one is only a gap.
The cost is opening some 100 heads twice. Only the process that holds the home's lock keeps pages ahead: two could splice two histories into one range.

## The network: two streams
The swarm's side was first built as one stream with up to eight ranges (`7aa3655`). No client ever used it. Live mail would have waited behind its 192 KiB window, which
is 3 s on `geo` and 13 s on `edge` by arithmetic, and a group's newest behind the worker's whole backlog. With a stream for each purpose (`af3e418`), the guard's order
of service does the work, and credit needed no change. The price is a round trip of idle link, and two more onions for each backlog.

In the simulator, five seeds each, as median and worst seconds. The worker has 25 groups, and 2,500 texts and 500 posts on `geo`, or 800 and 75 on `edge`.

| order | newest 50, `geo` | `edge` | live mail, `geo` | all text on `geo`, over the time of its bytes |
|---|---|---|---|---|
| in order \* | 18.6, 18.6 | 25.5, 26.0 | | 1.20, 1.24 |
| 64 own first, and 16 of each group (`917acbe`) | 2.1, 2.7 | 3.5, 4.6 | 1.7, 3.1 | |
| **100 own, and 100 posts in all** (`ae34f7d`) \* | 2.3, 3.0 | 4.7, 4.8 | 0.4, 0.6 | 1.05, 1.07 |
| the same, with the backlog not marked as bulk \* | 2.3, 3.0 | 4.7, 4.8 | 0.4, 0.6 | 1.05, 1.07 |
| the same, with parts not asked for again behind it \* | 2.3, 3.0 | 4.7, 4.8 | 0.4, 0.6 | 1.05, 1.10 |
| 64 own, 100 posts in all, and a first page of one item | 2.3, 2.9 | 3.7, 4.2 | 0.4, 0.6 | 1.06, 1.08 |

\* With 20 files among the texts, and not 8 before them. The rows with no commit were a few lines each, and were not committed.

The guard serves older streams first, so marking the backlog as bulk changed nothing here. It is for a subscription that is opened again later.

## How many go first
The idle round trip put a test of 500 texts on `geo` past its 6 s, at a median of 6.05. Sending 100 messages first, and not 64, hides more of it: 5.55 s. But they come oldest
first, so they delay the newest screen. Giving the first page one item, so that the backlog is asked for sooner, does nearly as well with 64: 5.65 s.

| the newest 50 in the lab run below: median, worst | `geo` | `edge` |
|---|---|---|
| 100 | 3.5, 9.3 | 8.9, 26.1 |
| 64, and a first page of one item; a dev build, on a quieter machine | 3.0, 6.6 | 7.8, 10.7 |

The second looks better, and is not shipped. It failed the test of a guard's death in mid-download, where one seed of nine took 3.8 s against a limit of 3.7. Opening
the backlog with one item too took the other eight from 2.35 s to 2.2, and the worst to 4.35. Sending the new link's handshake twice changed nothing. That tail looks like
lost packets during the failover, and was not traced further. It is the next thing to mend.

Sending the last 50 and then those before them came later: see [order-of-reads.md](order-of-reads.md).

## Where the seconds go
`homecoming-real` at `ae34f7d`, cut down to 30 nodes, with 12 workers on `geo`; one run on a busy machine. Two of four read guards lose power 10 s into the catch-up.

| on `geo` | median | worst | target |
|---|---|---|---|
| newest 50 | 3.5 s | **9.3 s** | 5 s |
| overview | 25.5 s | **36.7 s** | 30 s |
| everything, with scaled photos, times the floor | 0.35 | 0.38 | 0.45 |
| live wait | 0.9 s | **7.1 s** | 3 s |
| send wait while catching up | 1.4 s | **5.0 s** | 2.5 s |

The five workers whose guard lived had their backlog in 22 to 25 s. Two lost about 4 s to its death, and five lost 8 to 11 s, which is every miss of the overview.
The second run, with 64, had a worst overview of 31.3 s.
The slowest newest 50 followed a first request that went unanswered.

A `sync` of 2,500 messages of that mix, 8.6 MB, took 0.8 s of one core and at most 36 MB. `fetch` then took 2.2 s to unpack and write the files.
