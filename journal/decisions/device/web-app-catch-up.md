# The web app's catch-up: what a page cannot see

**The problem.** On `geo` the app took 31 to 35 s for text and previews where the native client took 26, and 46 s with a quarter of the CPU. The link's limit for this mailbox's 1.44 MB is 23.6 s, after 2.1 s of handshakes and the first request.

**Method.** `app-timing.js`'s mail, in Chromium behind a shaped link, with a trace of every call in `lines.js`. A quarter of the CPU means that the page's processes were stopped 30 ms in each 40.
No run had a quiet machine: the load average was 70 to 350 on 32 cores. So the counts and the times within a trace say more than the totals do.

## What the guard's frames had already mended

Two faults were known: a stale `Flight::overtaken` gave up sound slices, and a late slice made the app pass all later pages in one step, which froze it for 8 s.
A backlog now comes as one claim, in order. In 14 traces no backlog's stream was given up. Four traces asked for the newest mail twice, when the start of its answer was lost or late. With a quarter of the CPU, the overview took 31.4 s before any change here. So neither fault was touched.

## Pulses in a download

One long stream has a new fault. A page sees no data behind a lost packet, so each loss was a silence of a round trip, and the engine suspected its guard. It probed, knocked at other guards, and sometimes dialled them.
The guard now puts a pulse of two bytes on a packet of data every 100 ms.

| in one catch-up | probes | knocks | dials, of which 2 are needed |
|---|---|---|---|
| before, four runs | 20, 27, 28, 42 | 8, 8, 14, 25 | 3, 3, 4, 5 |
| after, three runs | 3, 5, 8 | 6, 8, 8 | 2, 2, 2 |

Six of those knocks go beside the two handshakes. No test holds this, since none of the deterministic ones has a browser's end of QUIC.

## The link's rate

The native client times its handshake's packets, and tells the guard the rate. A page cannot, so it tells the rate of its last long download, if the round trip seems the same.
These are seconds from the session's start to the last text. The trials told 48 KiB/s, or 62.5 in the first pair.

| | not told | told |
|---|---|---|
| first pair | 27.3 | 25.9 |
| second | 25.9 | 25.1 |
| third | 26.2 | 25.4, 25.3 |

**The worse case** is a worker who has moved to a slower link with a like round trip. Told 48 KiB/s on `edge`, the guard overfilled the queue, and the first answer ended 9.5 s after the session began, against 8.6. That was one run each.
The engine is not told this rate. It would shorten the pause that counts as a silence, which suits only a client that sees every packet.

## Dialling while the app starts

Medians of milliseconds after the page began to load, at a load average of 330 to 400. Each table's rows ran side by side.

| | the core's script runs | the core dials |
|---|---:|---:|
| before | 663 | 1,268 |
| the core's thread starts beside the page | 469 | 1,116 |
| and the entrance loads before the rest of the page | 403 | 1,238 |

So starting sooner gains little, and the last row is not used. The thread now dials the last read guard itself, before it has any WebAssembly:

| | the core's script runs | the early dial | the core dials |
|---|---:|---:|---:|
| the guard's address is read while the core loads | 636 | 805 | 1,156 |
| it is read first, **which is used** | 507 | 552 | 1,096 |

The catch-ups in the docs ran with the first of those, and their handshakes began 0.3 to 0.8 s before the core dialled.
The address lies in a plain file, since the store opens far later. So it is kept only where there is no passphrase. With one, the worker types first anyway.

## What is left

The newest 50 still take 1.6 to 2 s longer than natively on that busy machine. WebTransport's second round trip is 0.65 s of that, and a browser cannot use parity, so any lost packet of the first answer costs another.
