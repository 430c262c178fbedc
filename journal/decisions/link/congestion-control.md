# Filling a bad link without burying small messages

**The problem.** A returning worker waits for the link, and the link loses packets at random. Earlier studies, not repeated here,
found that Cubic needs 2.6 times the floor on `mobile`, that quinn's BBR sends up to half as much again only to have it dropped at
the queue, and that a window of 1.5 × best rate × least round trip reaches 1.06 on `geo`. That prototype had met no jitter, no
bursts of loss and no change of link, and its least round trip never expired.

Unless a scenario is named, figures come from `cargo test -p swarmpost-net --test links controller -- --nocapture`: real quinn and TLS on an
emulated link and a simulated clock, with no onion. They are medians of 15 seeds. Keys are random, so runs differ a little.

## The base round trip expires

The base is the least *mean* of a round, so that jitter counts as part of the link. It is measured again by shrinking the window to
0.85 of rate × base for one round.

| times the floor | with probes | without |
|---|---|---|
| 90 s download: `mobile`, `geo`, `edge` | 1.046, 1.057, 1.078 | 1.040, 1.054, 1.075 |
| `mobile` with 100 ms of jitter each way | 1.063 | 1.052 |
| `geo` with losses of 10 in a row | 1.055 | 1.053 |
| the minute after `mobile`'s round trip grows fivefold | **1.16** | **16.2** |

Probes cost about half a percent, and without them one change of path ruins the link for good. They stay. I had expected jitter to
need them too; the emulator's jitter keeps packets in order, and did not. Reordering has not been tried.

## A small request during bulk in both directions

| round trips of the idle link | `mobile` | `geo` | `edge` |
|---|---|---|---|
| quinn's `send_fairness(false)`, with priorities | **105** | | |
| age folded into the priority | 2.9 | 2.5 | 5.1 |
| and gain 1.25 with one spare packet | 2.8 | 1.9 | 5.4 |
| or the queue capped at 150 ms, with one spare packet | 2.8 | 2.1 | 5.1 |
| or the rate bounded by the sending rate (kept) | 2.9 | 2.4 | 6.9 |
| that, and small messages pass a full window (kept) | 2.7 | 1.8 | **3.1** |

- With fairness off, quinn finishes the stream that it is on before it looks at priorities again, so an endless download starved
  everything. Each stream now has a priority of its own, made of its class and its age.
- I guessed that the rest was the standing queue, and three ways of shortening it changed nothing on `edge`. A trace showed that
  acknowledgments ride in full packets and arrive in bunches, so the request was waiting for the *window* at both ends. A small message
  may now exceed it by four packets. The trace also showed a rate of 10.7 kB/s on a 7.5 kB/s uplink, hence the bound on the rate.

Gains from 1.25 to 1.5, and a start-up gain of 2 or 2.5, gave the same 90 s downloads to within 0.005 on `mobile`, `geo` and `edge`.
The larger ones stay, because they leave more margin for a busy machine.

## An upload stalled the download

In the first run of `homecoming-short`, the slowest `edge` workers took 1.5 to 1.7 times their floor, and each had uploaded a photo
meanwhile. One cause was that their small requests for parts were classed as bulk, behind the upload. The other showed in a new test:

| times the floor, `geo` and `edge` | 90 s down beside 45 s up | 90 s up beside 45 s down |
|---|---|---|
| before | 1.15, **1.46** | 1.13, 1.38 |
| unequal gains while data flows both ways (2.2 down, 1.3 up) | 1.10, 1.54 | 1.23, 1.50 |
| the window kept outside quinn, with equal gains | 1.10, 1.21 | 1.11, 1.19 |
| both | 1.08, 1.14 | 1.20, 1.19 |
| both, with 1.8 down (kept) | 1.07, **1.12** | 1.20, 1.19 |

I first blamed the two ends for fighting over one round trip, and the cure for that made `edge` worse. 1.5 is what the two transfers take
one after the other, and that was the clue: while quinn has data that its window blocks, it sends no acknowledgments either. Each end
could speak only when the other had spoken. This was also why acknowledgments came in bunches, above.

quinn is now told of a window eight packets wider than the real one, and is handed only what the real one allows. That also removed two
workarounds: a send buffer resized around each small message, and a cap on the first upload so that a lost handshake message found
room. A first version freed a lost packet's place twice, once for its resending and once for new data, and a 25 s download on `edge`
went from 1.08 to 1.15.

Unequal gains are kept because returning workers mostly download. They cost a long upload on `geo` 8% while a download runs.

## On real processes

`homecoming-short`, dev profile, one run each, before and after that change (with 2.2 down). The client's retries were improved between
them too, and the machine was far busier during the first, so the difference is not all the link's.

| times the floor, median and worst | before | after |
|---|---|---|
| catch-up, 40 workers on `geo` | 1.17, 1.31 | 1.11, 1.155 |
| catch-up, 60 workers on `edge` | 1.17, 1.69 | 1.14, 1.20 |
| text catch-up on `geo` | 2.2, 4.4 | 1.6, 2.4 |

The slowest text on `geo` belongs to workers whose link ended when their guard lost power, ten seconds after they woke.

## What is left

About 4% is headers, and the rest is lost packets. `awful` takes 1.21, and its worst seeds over twice the floor for a short transfer.

## One slow worker, not traced
One pair of runs of `homecoming-short`, each on two machines, compared 0.1.0 with `3be4e32`. The medians on `edge` were alike, at 1.17 and 1.18 times the floor. The worst went from 1.25 to **2.68**.

That worker lost its read guard while it uploaded 367 kB, took 10 s to get another, and needed 566 s in all. Its uploads took three tries each, and a small send behind them waited 88 s.
The first guess was a window stuck at its minimum. But its link was full throughout: it received 8.1 MB for about 3 MB of mail, and the waste went on for six minutes after the last upload.
Packet copies are limited by bytes, so they cannot be the cause. The likeliest is that its own upload held up the dial for more than 2.5 s, so that TCP won the race and was kept. The lab's TCP has no congestion window.
The history shows neither the transport nor whether parts were asked for again, so this is a guess.

Reading the controller showed a separate gap. It detects traffic both ways on one connection, and since [duties](../relays/duties.md) a worker's uploads and downloads use two. So the unequal gains above
no longer apply to them. Its cost was not measured alone.
