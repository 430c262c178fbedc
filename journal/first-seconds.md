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

## Not done

- **Parity over the newest 50.** Two fifths of `edge` workers lose a packet there, for about 0.6 s. It would be a code of our own beneath QUIC, and does little for p99, which is lost requests and failovers.
- **The first read in the first flight** would save a round trip, and give up forward secrecy for the pass.
- A real radio bunches packets, and none was tried. If they come together the rate is unknown, and the search runs as before.
