# Links that police, reorder, throttle or cut

**The problem.** On links that work, the main job failed outright: [K44 to K46](../../bugs/K44-K46-throttled-links.md). The link model could show none of it, so its keys came first.

Figures are of three kinds. *Rehearsed* ones are `swarmpost-lab rehearse`, seeds 0..3, 16 workers each, with each class of `hostile-links` in a file of its own, so that all get the same backlog.
*Link* ones are `cargo test -p swarmpost-net --test links hostile -- --nocapture`, medians of 15 seeds. *Simulated* ones are the simulator's `reaching::hostile`. Scripts ran on real processes, on a busy machine.

| class | rehearsed before: median / p99, s | after, on a larger backlog | kB down, after | one run on real processes, 6 workers |
|---|---|---|---|---|
| `control` | 21.8 / 25.5 | 29.3 / 32.1 | 1,389 | 24.1 / 29.8 |
| `tcp-only` | 27.2 / 34.8 | 32.8 / 36.9 | 1,386 | 25.0 / 34.0 |
| `policed` | 21.8 / 25.2 | 29.1 / 31.3 | 1,708 | 21.7 / 24.3 |
| `bloated` | 21.6 / 25.6 | 29.0 / 31.7 | 1,385 | 23.6 / 25.0 |
| `reordered` | 25.0 / 27.9 | 30.7 / 34.4 | 1,392 | 25.6 / **45.0** |
| `udp-throttled` | over 130 | 37.7 / 44.9 | 1,422 | 30.6 / 36.4 |
| `udp-capped` | 64.8 / 82.3 | 34.2 / 42.2 | 1,432 | 28.4 / 31.2 |
| `all-capped` | over 130 | 15.3 / 23.8 | 229 | 15.6 / 20.1 |

The one slow `reordered` worker was not traced, and the scenario has not run at full size on real processes.

**What it costs.** With the ceiling, the trials, the new gains and the threshold switched off and on in one build (80 workers), `edge`, `crowded-cell` and `flapping` have medians within 3%.
`rough-links`' `throttled`, whose rate changes every 15 s, goes from 25.4 s to 28.5 at the same p99, and its slowest send from 12 s to 25. The likely cause is a ceiling that outlasts the fall which set it.

## A ceiling on the pace
The window cannot answer a policer: no queue shows, and even the least window, four packets a round trip, is twelve times 32 kbit/s. So the pace gets a ceiling of 1.15 times what arrives.
Random loss is told apart by trying: if the loss stays the same while less arrives, the ceiling goes. Alone, it took `policed` from 1.50 times `control`'s bytes to 1.27.

- The old gains for heavy loss, 1.15 and 1.25, were meant for policers. At 25% of random loss they made each round deliver less than the last: 4.7 times the floor. Gains that grow with the loss give 1.7.
- It costs 1.20 times the floor in the minute after a policer lets go, against 1.09.
- **Failed:** starting at 0.3 of the first lossy span's rate, to save 40 kB. A reordered link then fell to 6 kB/s for 12 s. And at 1 kB/s the pace held the probes back, so the link seemed cut.
- **Failed:** any likeness of loss counting as random. A TCP trial behind the same policer lifted the ceiling, and so did two spans that lost 72% and 81%.
- Copies of a tail took the policer's tokens after QUIC had given the originals up. No full packet then counted for 3 s, which is a stalled path. There are none now under heavy loss.
- **An outage passed for a policer,** since one span of 48 lost packets set the ceiling, and a wide window loses that many. At 4 Mbit/s by satellite the next request then took up to 60 s, where 2 is usual.
  Its losses left in one row, so the longest row no longer counts: the worst of 1,600 outages is 5.1 s, and the policers' figures are unchanged.
  **Failed:** discounting the largest report of loss (45 s), or the losses between two acknowledgments (32 s). quinn reports an outage's losses one by one, among later arrivals.

## Reordering
quinn's thresholds for loss are fixed when a connection is made.

| option | |
|---|---|
| a higher fixed threshold | delays every repair on every lossy link |
| reordering at the receiver | needs the packet numbers, which are encrypted |
| a patched quinn, or a second connection with other settings | 30,000 lines to keep; or 3 s, in each process |
| dating packets back (kept) | 60 lines. quinn's round trip grows, and so the eighth of it that it waits |

| link: times the floor for 20 s at 2 Mbit/s | before | after |
|---|---|---|
| 250 ms of reordering, on a round trip of 100 ms | 16.5 | 1.43; the worst seed 3.9 |
| 300 ms on 600 ms | 13.9 | 1.44 |

The window must allow for half the lateness too, since only the packets that pass are timed. That alone took 30 ms on 30 ms from 1.34 to 1.14.

**A slow tail was left, and [traced later](live-mail-and-tails.md#reordering-k46).** In 16 runs of `links/reordering_slows_catch_up` on a debug build, at load averages of 50 to 97, TCP took 9 to 12 s. QUIC took 8 to 12 s in thirteen, and 15 to 17 s in three, two of which failed the script.
The slow runs sent no more bytes, and runs beside them were fast. So the sender probably holds back, as in the worst seed above, and neither repairs nor the machine explain it.

## Throttled UDP
To the device it looks like a slow link, so TCP is timed beside it, in three steps that each end the trial: its first packet, TLS's handshake, and filler.
On a link that is only slow the first packet waits in QUIC's queue, and the trial costs 300 bytes. Simply switching on that sign would put everyone behind a fair queue on TCP.

- Only the sender knows that it is short of link and not of data, so the guard says so.
- **Failed:** judging by the controller's rounds. They last over 2 s on such a link, and few are busy throughout: the switch came after 14 s. By time it comes after 5 to 7.
- **False wins**, each found by an existing test: a rate that one lost packet had halved; a first packet that had queued, followed by a handshake that did not; a policer's burst; a link that recovered in mid-trial.
  They matter, since Linux's BBR sends four times what a policer of 32 kbit/s passes.
- A guard that is short of CPU looks like a throttle too. One that is behind with its packets now sends no filler.
- A dropped trial's filler went on being repeated, 45 kB for 9. It is now reset.

## Cut flows
An onion has at least one part of 32 KiB, and a flow may end at 16 kB.

| option | |
|---|---|
| smaller parts | a new format, and replies are 16 KiB too |
| the guard keeps a cut onion | each try is sealed anew, and the worker changes guard at a cut. It does nothing for downloads |
| one stream over many connections, with repeats | both ends must keep what is unacknowledged |
| the same, with no connection filled to its cap (kept) | nothing is lost, so nothing is kept. The cap must be learned, at two or three dead links |

- Each estimate of a cap errs low, so the larger of two is taken. With the smaller, 300 kB cost 1,150 kB where it now costs 640.
- The budget charged each repeat in full, though two of three queued onions had never left. An upload then waited a minute after its second cut. Those are now credited, and onions after a cut hold one part.
- **Moving QUIC to a new port** was meant to be the cure for UDP. Each move stalls for a round trip or two, and the rehearsed p99 was 63 s, against 36 by TCP. It stays for networks without TCP.
  Moving before the guard had tested the last port made the two ends trade full packets without end: 10 MB for 300 kB. It still costs two to four times the file.

## A window over TCP
[N1120](../../bugs/N1120-proxy-holds-a-backlog.md) had been met by asking for a backlog in steps, which caused [N1240](../../bugs/N1240-file-passes-backlog.md). The cause was in the link: TCP's window ends at the proxy.
With one from end to end the guard's priorities hold, and the steps are deleted. Rehearsed `tcp-only` went from 27.2 / 34.8 s to 25.9 / 30.0. A browser's WebRTC has no such window, and has lost the steps.

## Slow first contact
Knocks now teach the round trip, and a few wait 45 s. That mended 2G by TCP and round trips of 25 s. At 2.4 kbit/s it took 240 to 530 s, since knocks and repeats of the handshake filled the queue; rationing them gave 100 s.
Long knocks by TCP cost 5 kB in an hour of outages, so they wait until UDP has been silent for a minute. **Left:** the first three seconds are sent blind. At 9.6 kbit/s without UDP they queue for 12 s, and texts take 58 s.

## The first bytes
Workers offer `h3`, or `h2` and `http/1.1`. Falling back to the old name would let anyone on the path bring it out, so relays upgrade first. A filter can still match the request for a raw key.
