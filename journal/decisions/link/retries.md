# Retries: who repeats a lost request, and when

## Problem
Each of three hops loses 2% of requests, so about 6% of sends need a second try and the 99th percentile is one timer plus one more
trip. The targets were 1.0 s on `mobile` and 1.9 s on `geo`, with at most 1.10 attempts for each message and 1,000 bytes for a 200-byte
send. An earlier model gave 1.06 and 2.21 s for a retry by the worker, and 0.89 and 1.73 s for failover at the guard.

## Options
Each row is one run of `scenarios/peak.toml`, with 125 nodes on one 32-core machine that other work shared. Differences of a few hundredths mean little.

| design | p99 `mobile` | `geo` | `edge` | attempts | load average |
|---|---|---|---|---|---|
| 1. Spare route; the worker's timer starts at 0.7 s | 1.22 | 2.51 | 3.19 | 1.085 | not noted |
| 2. Spare route; it starts at 0.39 s; a lone packet is timed without its acknowledgment | 1.03 | 2.20 | 2.60 | 1.109 | 43 to 61 |
| 3. The same, with a guard's timer that ignores outliers | 1.02 | 2.18 | 2.44 | 1.114 | 8 to 10 |
| 4. As 3 with no spare route: the worker's hedge alone (commit `7f47c4a`) | 1.07 | 2.20 | 2.96 | 1.096 | 10 to 14 |
| 5. As 3, and the guard's receipt says when its spare will leave (kept) | 1.35 | 2.61 | 3.24 | 1.094 | 74 to over 130 |
| 5 again, since the machine had been overloaded | 1.01 | 2.21 | 2.72 | 1.096 | 34 |

In 3, half of the guard's spares were repeated by the worker, which had to guess the guard's timer from about nine sends of its own. In 5
that overlap is nearly gone, and a guard that drops a request is noticed in 0.2 s.

The receipt did not shorten the tail, and on `edge` it may lengthen it. It was kept for bringing attempts under 1.10.

The worker's hedge alone came closer than the model said, and it is the cheapest on the link: a route is about 135 bytes. The spare was kept
because it shortens the tail on `mobile` and `edge`, repairs two thirds of losses without sending a body twice, and also covers the first fetch of a catch-up.

## What is missed, and why
- `mobile` misses 1.0 s by 14 ms: the 1% of sends whose reply the guard itself loses take the spare timer and a second trip.
- `geo` stays above 1.9 s. The model let a second route repair every hop, but the lab's guard also loses requests and replies, and only the worker
  can repair that. With lost packets, about 3% of sends need a second crossing of a 650 ms link, which takes 2.0 s or more.
- A 200-byte send costs 1,059 bytes (1,034 without the receipt), and an empty poll 637, by the `link_cost` example. That is on loopback,
  where acknowledgments ride on replies; a real path should add one or two of about 30 bytes.

## Wrong guesses
- That a timer should always wait for the transport's acknowledgment. QUIC took about 1.5 s to resend a lone lost packet on `geo`, and those sends set the 99th percentile.
- That reads could share the writes' short timer. When 4,000 workers woke at once, answers took over a second, and restarting them only added load. Reads now wait a second.
- That a high percentile is a good timer for the guard. With few samples it is the maximum, and one election spoils it.
- That back-off for each message is enough. Eighty jobs retrying one dead swarm held up mail to the others, so tries are now paced for each swarm.

## A trickle that hid a lost read
"A read is not late while the link is bringing data" was meant for a link that is full. But any kilobyte counted, so a follower of two busy groups never repeated a lost read. The independent check
found mail unseen for 63 s, on a link 2% full, in runs that the lab passed: it checks what a fetch returns, and not that one is made. `busy-groups.toml` shows it.

| option | why not |
|---|---|
| a fixed cap on the excuse | a slow link's real backlog would have every waiting read restarted |
| add up the quiet gaps | pushes closer than a round trip leave none |
| compare the bytes with the link's rate | a link that has only trickled has shown no rate |
| **late if, for one whole wait, half of the bytes were pushes or small answers to later requests** | kept; the others were only reasoned |

The longest group delivery went from 26 to 36 s to 2.7 s (5.6 s on another seed), and waits over 10 s from 39 and 54 to none.

A poller still waited up to 11.4 s. The guess was that its answers are small beside the transport's own bytes. It was wrong: the wait began at the first later answer, and could end only at
another, so it lasted two polls. Now a trickle simply does not move the read's deadline. These are lost reads that lasted over 6 s on a link under a quarter full, of about 3,500, in
`pollers.toml` and two scenarios like it, one run each:

| | |
|---|---|
| before | 160 |
| 256 bytes of overhead counted for each answer | 134 |
| a trickle does not move the deadline | 28 |
| **and 3 kB of other data does, however large the trickle** | 38 |

The last came from a review: after one burst of pushes, a healthy download on a 40 kbit/s link was restarted until it had brought as much again, and took up to 17% longer.

The first comparison showed waits of 75 s on both sides. `cargo build` alone builds only the shipped binary, and the lab beside it was hours old.
