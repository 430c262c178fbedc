# Staff in the lab, and whether their swarms are hot

## Enrolling 60,000 people

| option | verdict |
|---|---|
| A real registrar | It takes in one request and sends six invitations for each person, on one thread. The notices in each mailbox are also mail that the checker has not seen sent |
| **Store what a registrar would leave** | Each worker's process stores their lock, and one process builds the book and `all-staff` with the product's code. Each device then finds its organisation as a restored one does. No notice exists |

A run with 120 workers and a book of 60,000 took 158 s to set up, over links of 20 to 160 ms, and 35 s with no delay. The difference is the pieces of the two large records, which go one after another. That part does not grow with the number of workers. No setup of 60,000 workers has been timed.

The first version gave `all-staff` a roll, since it made posters as an ordinary admin does. A profile showed each waker opening 60,000 fingerprints.

## Thin workers

The plan was a store that keeps only cursors and digests. But the engine's downloads, retries and records all run on the real store, so such a worker would not have asked for the same things.
What cannot fit is the book: 60,000 rows and a record of over 10 MB on each device. So a thin worker is the real client with one difference, which is that it fetches the book's changes and keeps only the record's name.
In a profile of 600 wakers on an overloaded machine, each cost the lab 50 ms, and a whole one about 90 ms more for a day's changes to the book. Storing letters and parts was an eighth of that, so keeping only digests would have saved little.
So 40,000 wakers need up to 2,000 core-seconds, and a fleet's run still needs about 40 machines of eight cores for its workers.

Whole workers share the thin ones' processes, and the report compares the two. Thin ones never draw the lot to keep a revoked person's lock.

## Are the swarms of `all-staff` and the book the tail?

Every waker reads `all-staff` twice, since its key has changed: about 11 kB of record, and then 20 posts. It reads about 29 kB of the book once. Those sizes are worked out from the formats.

| for each waker, at the members | measured | 40,000, on each of six members with a core each |
|---|---|---|
| one read of 10 to 28 kB in a crowd, by `swarmpost-lab storm --readers 3000 --rate 3000 --mailboxes 1 --reads 1` | 0.33 to 0.38 ms | |
| `all-staff`, as two such reads | 0.7 ms | 4.7 s |
| the book, as one | 0.4 ms | 2.6 s |
| the book, while each read [searched all its slots](../groups/cheap-waking.md#each-change) | 1.0 ms | 6.6 s |
| `all-staff`, with 600 wakers in 13 s | 2.3 ms | 15 s |

All were taken on a machine with five times as much work as cores, which inflates them. In the last row the readers came one at a time, and a profile gave most of the cost to sockets and to waking the node, which a crowd shares. So it is an upper bound.

Staff take about 100 packets each. The fleet's seven machines of read guards took 6.5 s for wakers of 41 packets, so they need well over 10 s for staff. By the crowd's figures **the guards are still the limit,** if each member of `all-staff` can have 0.4 of a core and 130 Mbit/s meanwhile.
With twice the guards' machines, it needs twice that. None of this has been run with 40,000 staff.

So the reads were made cheap, and no copies were built. A [mirror](../../../docs/protocol/mirrors.md) could not have served: it has no posts, and a change is in force before its mirrors have it, so a poster could not trust its book.

The posts of `all-staff` do come last, by about a second with 100 wakers on a calm network. That is its second request, and the 29 kB of the book that share the link with them. `bench/storm` prints both times, and the busiest nodes' CPU.

## The first storm of staff

This is one run of `storm-staff` on 32 cores. **It is not valid,** since the report called both waking classes starved, and the machine lost CPU to its host.

| | |
|---|---|
| everything | 7.5 s at the median, 14.9 s at p99 and 23.7 s for the last. `storm-one-machine` had a p99 of 9.0 to 9.7 s beside it |
| failed fetches; packets down and up | 1.6%; 101 and 53 |
| 90% of wakers had the posts of `all-staff`; their other texts | 12.7 s; 12.4 s |
| the read guards | used all of their 0.54 of a core |
| the five busiest storage nodes; the median one | 1.05 to 1.51 core-seconds; 0.43 |

So with 2,400 wakers the guards are the limit, and `all-staff` is not the tail. Its members spent 0.6 to 1.1 core-seconds more than others. Multiplied up to 40,000, that is 10 to 18 s of a core each, against the 4.7 s that a dense crowd suggests.
Only the fleet can say which is nearer. If the higher figure holds, that swarm misses the target of 12 s by itself, and needs read copies after all.
