# The tails of bad links

**The problem.** `links/policer_multiplies_bytes` failed CI with 488 kB against 450, and any change to the simulator's draws could fail three of its tests.
Each tail was traced by printing every packet's size and fate. Each was a fault of the product.

| figure | method | before | after | limit |
|---|---|---|---|---|
| a policed upload of 150 kB: median and worst, kB | real processes; 30 runs, then 48 | 335, 494 | 312, 338 | 450 |
| workers who give up a sound guard | simulated, five throttled downloads each | 16 of 320 | 2 of 640 | 4 of 160, which was 12 |
| UDP held to 8 kbit/s: the worst `sync`, s | simulated; 30 shifts, then 40 | 54, and six shifts failed | 25, and none | 45 |
| UDP cut at 20 kB, no TCP: the worst download, s | simulated; 6 shifts, then 5 | 99 | 54 | 90 |

## Probes that were lost in their own sender's flood
After a sharp fall a guard overflows the queue for about 8 s. Its answers to probes were dropped there, while some of its data and others' answers passed.
Of the 16 workers, 13 had no statistics of their link, so data behind a gap looked like silence. Two had heard their guard within 40 ms, but had no answer.
An upload behind a policer is the mirror image: the probe shares a full packet, which is dropped, and knocks pass.

Now every packet of data repeats the last probe, in three bytes, until one is acknowledged. Probes are numbered, or repeats would count as a witness's answers. With the first bound below, that took 16 workers to 5.

- **Wrong guess,** from [before](limits-and-luck.md#a-second-reading): that a witness's answers came together and counted three times.
- **Not chosen:** a small packet for each probe. quinn fills every packet with what it owes, and a full queue drops small ones too.
- **A fault of the first attempt:** with nothing left to resend, each repeat left alone, hundreds in a row, and the link then seemed to pass only small packets.

## False wins by TCP
The other workers had moved to TCP, where no probe passes a lost packet. TCP had won because the link recovered in mid-trial.

- The filler was allowed a round trip that had been measured in the queue. A bound of 0.9 s still let 2 workers in 640 through on `edge`. It is now the idle link's.
- A sender whose own ceiling is still rising tells of no strain.
- A win at under half the best rate seen must be confirmed, as one against a policer is. A later strain that is hardly faster now confirms either. Before, a win that was followed by a queue was forgotten for a minute: 82 s for 25.

## The policer
| cause | cost | change |
|---|---|---|
| The span that should have shown a flood also held the policer's burst, and was judged one acknowledgment late | up to 100 kB | A flood is counted from its first loss, and judged at each loss |
| The trial of TCP took QUIC's share, so the guard was given up, and a new link flooded again | 150 kB | Repeated probes. The trial also excuses that link's silence, for 3 s at most |
| The same trial made the loss look random, and the ceiling went | 100 kB | The ceiling disregards the trial. After a flood, one very heavy span sets it again |

With the first and the repeated probes, the worst of 54 runs was 382 kB. Excusing and disregarding the trial gave 338. In the link's own test, which sends no probe, the first took the worst of 15 from 1.66 times the bytes to 1.39.

**A trap that new draws showed.** Random loss could hold a ceiling down for good. In a span of eight packets the loss never seems the same twice, and at the least rate nothing can fall.
One upload on `awful` ran at half the link's rate for three minutes, and one download at 25% loss took 287 times its floor. A doubtful ceiling now goes when it has sunk by a third, and any after three spans at the least rate.
**Failed:** counting a real fall of the link as sinking, which doubled the bytes.

## UDP that barely moves
At 8 kbit/s the guard's word of strain came only after up to 45 s. But its handshake's two packets had come 1.25 s apart, which gives the rate. The worker now times TCP on that sign: `sync` took 24 to 54 s, and now about 17.

## Moving to a new port
- While a worker was only probing, it withheld packets that merely asked for an acknowledgment. That took the answer to a guard's test of a new port too, and the guard could then send nothing. This alone is the 99 s against 54.
- Until a port has answered, each of the guard's acknowledgments is a full packet, and draws another. Gathering them for a third of a round trip took an upload of 300 kB from 1,120 kB to 670.
- quinn keeps the old path's timer for loss, and a debug build asserts that something is in flight on the new one when it falls. A guard that stalled just then met that. It now sends its challenge before it runs the timers.

## False caps
A link whose guard has never spoken no longer counts as cut, since it may only have lost the handshake's last packet. Nor does a TCP link that has carried three times UDP's cap inherit it.
The fault is too rare for these runs to show a gain: it met none of 300 rehearsed workers before. Letting one connection run past a believed cap was not built, since it costs a dead link wherever the cap is real.

## Reordering (K46)
Jitter was noted for every packet of an acknowledgment, so nearly every link had it. Noting it once for each did not suffice to lift the bound of 50 kB: a policer then cost 1.48 times the bytes, for 1.35.
Asking that one round trip in eight jitters did. The worst of 100 short downloads fell from 3.24 times the floor to 1.90.
**Real processes show no clear gain:** in 40 runs each, side by side at load averages of 300 to 560, the median stayed at 12 s and the worst went from 22 to 19.

## The timed scripts
- `file_passes_backlog` failed through its proxy, whose sleeps added up to 27 s where it had asked for 23.3. It now keeps to deadlines.
- `sender_after_hang` did not fail again: the longest of 288 waits was 4 s, against 15.
- `long_round_trip_costs_when_idle` has nine pings and at most 42 pulses, which is 2,217 bytes against 2,222. Any further packet fails it, and it failed once, with 42 kB at a load of 234.
  At loads of 170 to 390, 100 followers on four networks all spent 2,216 or 2,217, and 12 runs of the script passed. The latest of 900 answers to pings was 90 ms late.
  With one packet held back on each of 72 links: a ping that is 90 ms late costs nothing, and from 130 to 200 ms QUIC may send two more (43 or 44 kB). A pulse may be 300 ms late, and at 450 ms draws a probe (41 kB).
  The failure left no packets to read. Its figure is nearer the probe's.
  [A grace of 250 ms for the ping](../../experiments/tails-of-bad-links-ping-grace.patch) passes at 200 ms, and not at 300. It was left out: it does nothing for a late pulse, and it acts in at least two simulated tests, whose draws it may move.
- At load averages over 250, `drop_loop_slows_others` failed four runs of six. `same_name_slows_fetch`, `handover_loop`, `gateway_mailboxes_never_read`, `refused_crowd_blocks_outbox` and the set-up of `stale_member_serves_gone_mail` each failed once.
  Four more runs of `drop_loop_slows_others`, at loads of 77 to 312, had no send over 2 s among 1,932, and the worst took 0.3 to 1.4 s. At a load of 190, with 100 texts waiting, the worst took 1.1 s with no drops and 1.5 s with them, and the nodes waited for a core about ten times as long as they ran.
  `handover_loop` gave 0.15 s against 1 at a load of 61. At the lowest priority on three busy cores it failed twice, and then all 60 mailboxes were slow (0.65 to 1.53 s), not one shard's. `same_name_slows_fetch` took 0.4 and 0.6 s against 5. The other three passed twice each, and were not traced.

## Rehearsed
Each class of `hostile-links` in a file of its own, seeds 0..3, 25 workers each. With 75 workers the p99 is the worst.

| class | median / p99, s | median kB down |
|---|---|---|
| `control` | 29.5 / 32.7 | 1,395 |
| `policed` | 29.4 / 32.9 | 1,714 |
| `bloated` | 29.4 / 32.6 | 1,391 |
| `reordered` | 31.8 / 36.2 | 1,409 |
| `tcp-only` | 33.5 / 46.6 | 1,398 |
| `udp-throttled` | 38.4 / 52.9 | 1,426 |
| `udp-capped` | 35.1 / 38.9 | 1,456 |
| `all-capped` | 15.4 / 37.0 | 229 |

That is 9ced6b22. Before a4858b8e, a read over TCP could stand still for 50 s: one `tcp-only` worker took 80 s, and one of `all-capped` did not finish. The p99 of `udp-throttled` was then 45.2.
