# The first seconds of a link, and its queue

Figures are seconds on the simulated clock: from `swarmpost-lab rehearse`, or from the links' tests, which have no engine and no fleet. Pairs are median / p99.

## The problem

The newest 50 are 22 kB. Their limit is 2.0 s on `geo`, 3.3 on `edge` and 5.6 on the crowded cell, and they took 3.7, 11.8 and 21.4 with no fault at all
(`homecoming-text`, 300 waiting, 60 workers). Packet traces showed four causes beneath the engine.

1. The guard searched for the rate from ten packets. That is too few on `geo`, and more than `edge`'s queue holds. The search then overshot, and dropped 100 kB.
2. Twenty groups' answers counted as small, passed the newest 50, and were allowed four packets beyond a full window.
3. The window kept half a round trip queued, and two packets more. A thin link's queue holds eight packets of any size, so acknowledgments and handshakes were dropped.
4. A handshake cost two more padded packets up, and a lost packet of it cost a second or three.

## What each change gave

Medians of the newest 50, as the changes were added in turn, with the engine unchanged.

| | `geo` | `edge` | cell |
|---|---|---|---|
| before | 3.74 | 11.75 | 21.4 |
| the handshake's rate, and its repeats | 2.72 | 11.21 | 19.0 |
| and groups after the newest | 2.31 | 7.44 | 13.3 |
| and a short queue | 2.31 | 5.87 | 11.6 |

**The rate.** The guard's two full packets come one packet's time apart, and the second comes one packet up and two down after its acknowledgment of the worker's
first. That gives both rates, to within a quarter on steady links. Jitter can close the first gap, so the second bounds it. Alone it took 21 kB on `geo` from 2.31 s to
1.83, and a download of 40 s from 1.076 of its floor to 1.057. On `edge` it was worse alone, 3.69 against 3.28, since the old gain then filled the queue sooner.
On a 100 Mbit/s link with 10 ms of jitter it measured far too little, and 3 s of download took 1.30 of the floor against 1.03. So it is not used under 200 ms, and four
rising rounds without a queue start the search again. It is never stored: a remembered rate would help a guard to link visits.

**The handshake.** The first plan was to wait for the rest of the guard's answer before acknowledging, which saved one padded packet. Feeding quinn the packets of a datagram one
at a time, and discarding what it says after an Initial, saves both: the last packet is then 150 bytes, and always goes twice. A repeat after 250 ms replaced the flag that asked for
copies, which a new device never set, since it does not know its round trip. A first request, cold:

| | `geo` | `edge` | bytes on `geo` |
|---|---|---|---|
| 0.2.0 | 1.55 / 5.73 | 2.05 / 6.07 | 10,424 |
| 0.2.0, with copies | 1.63 / 1.70 | 2.38 / 2.71 | 18,856 |
| now, saving data | 1.45 / 2.84 | 1.64 / 4.39 | 7,455 |
| now | 1.45 / 1.70 | 1.64 / 2.09 | 12,317 |

The bytes include a probe for larger packets on the send link, which is gone: it saved 0.55% of an upload, and cost 1.4 kB and 0.19 s of `edge` before each visit's first send.

**The tail.** When a last packet is lost, quinn waits about three round trips and then sends only a ping. Sending the same packet again after 1.25 took a lone
request's p99 from 2.56 to 1.61 on `geo`, and from 3.10 to 1.67 on `edge`, for 1 to 2% more bytes.

**The queue.** A gain of 1.5 while no queue shows and 1.15 to 1.3 once one does were tried, with paces from 1.1 to 1.9 times the rate. Downloads stayed within 0.5%. The
round trip of a send beside a download fell from 1.05 to 0.81 on `geo` at 1.15, and to 0.88 at 1.25. The higher was kept, since a download beside an upload lost less by it.
With 100 ms of jitter each way the worst of 15 downloads on `mobile` got worse, 1.20 against 1.07, and the median did not move.

**Both ways.** The controller's rule for two-way traffic looked at one connection, and reads and sends have had separate ones since 0.2.0. So it never applied, and only its test
still used one. An upload and a download each took the other's queue for part of the link, and the base round trip on `geo` rose to 1.4 s. Now the upload alone yields, from what the whole
device receives. The test has two connections, and the same limits.

A wrong guess cost ten minutes: uploads seemed to take twice their floor under every setting, because the bench marked them to be sent twice.

## Thin links, second round

At 16 kbit/s up, two dials and their repeats are eight packets, which is the whole queue. The handshake's last packet and every request were dropped. The device now reckons its
queue up from the handshake's rate. On the cell (100 workers, no faults) that gave little: the newest 50 took 8.8 / 17.8 with it and 8.8 / 19.6 without, and p90 of a send 11 against 17, which is near the noise.
It holds data for 5 s only, since a rate that was measured too low otherwise capped an upload: 1.75 times its floor at worst.

The traces also showed two faults of the first round. The handshake's last packet was discarded with the padded acknowledgments if a repeat arrived in the same read, and the link then waited
3 s. And a repeat of the worker's own made the handshake measure a ninth of the rate, for 1.28 times the floor in one of 15 downloads, which is now 1.12.

Giving each group its first reply before any had more made a live post wait for all of them: 3.75 s on `edge` in 25 groups, against 0.95 with the last fed first.

In an outage QUIC followed each probe with two pings a timeout. Not sending those took an hour of outages from 114 kB up to 81.

An acknowledgment every five packets spares the guard, but one burst of 20 losses then took a whole window's, and QUIC's doubling timer stalled for a minute. A large window now asks at a steady pace.
That case costs 1.11 of the floor, against 1.05 with an acknowledgment every two.

## Where it ended

With the engine's and the reader's changes of the same round, so not this work alone. `homecoming-text` with its faults, 36 workers a class in three seeds, so p99 is the worst one.

| | newest 50 | target | everything | target | live | target | send | target |
|---|---|---|---|---|---|---|---|---|
| `geo` | 2.30 / 4.0 | 5 | 19.0 / 25.2 | 32 | 0.55 / 3.2 | 6 | 1.24 / 4.4 | |
| `edge` | 3.69 / 9.5 | 9 | 40.2 / 46.5 | 56 | 0.65 / 3.9 | 8 | 1.25 / 3.6 | 4.5 |
| cell | 7.4 / 31.8 | 18 | 57.4 / 78.8 | 76 | | | 2.39 / 10.4 | 10 |

`homecoming-real`, likewise, with 24 workers a class:

| | newest 50 | target | overview | target | live | target | send | target |
|---|---|---|---|---|---|---|---|---|
| `geo` | 2.26 / 3.95 | 3.5 | 20.4 / 27.0 | 25 | 0.59 / 2.3 | 2.5 | 1.21 / 4.7 | 2.5 |
| `edge` | 4.09 / 6.0 | 7 | 16.9 / 26.4 | | 0.66 / 1.6 | 4 | 1.13 / 4.7 | 4 |

The cell's tail was not traced. Without faults it was 18, so guards that pause just after it wakes are the suspect.

Real processes agreed, in one run each on a busy machine: 16 nodes, 12 workers a class in 18 groups, no faults. The newest 50, median / worst, against 0.2.0:
`geo` 2.3 / 3.9 against 3.5 / 5.6, `edge` 4.1 / 7.1 against 10.0 / 17.7, and the cell 10.1 / 14.3 against 17.0 / 22.9. The lab said that 0.2.0's waits were partly its own.

## Not done

- **Parity over the newest 50.** Two fifths of `edge` workers lose a packet there, for about 0.6 s. It would be a code of our own beneath QUIC, and does little for p99, which is lost requests and failovers.
- **The first read in the first flight** would save a round trip, and give up forward secrecy for the pass.
- **Fuller packets.** By arithmetic, the 40 bytes kept free in each cost under 0.1%, and 1,452-byte packets would save 0.2%.
- A real radio bunches packets, and none was tried. If they come together the rate is unknown, and the search runs as before.
