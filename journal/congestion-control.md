# Filling a bad link without burying small messages

**The problem.** A returning worker waits for the link, and the link loses packets at random. Earlier studies, not repeated here,
found that Cubic needs 2.6 times the floor on `mobile`, that quinn's BBR sends up to half as much again only to have it dropped at
the queue, and that a window of 1.5 × best rate × least round trip reaches 1.06 on `geo`. That prototype had met no jitter, no
bursts of loss and no change of link, and its least round trip never expired.

All figures below come from `cargo test -p swarmpost-net --test links controller -- --nocapture`: real quinn and TLS on an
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
- quinn has one send buffer for all streams, and a lost packet holds its tail. It is sized at three windows, and widened for the
  instant in which a small message is written.

Gains from 1.25 to 1.5, and a start-up gain of 2 or 2.5, gave the same 90 s downloads to within 0.005 on `mobile`, `geo` and `edge`.
The larger ones stay, because they leave more margin for a busy machine.

## What is left

About 4% is headers, and the rest is lost packets. `awful` takes 1.21, and its worst seeds over twice the floor for a short transfer.
