# Live mail during a catch-up, and the tails of its first seconds

## Problem
After [the first seconds](first-seconds.md), live mail on `edge` took 7 s at p99, over the promised 5, and up to 42 s. Most other p99s missed their targets.
The slowest workers were traced one by one, frame by frame. There was no single cause.

Figures are rehearsed, in seconds, for `homecoming-text` with its faults. A row is one change, switched off and on in one build, or two builds in a row. *Test* marks the simulator's `workers::live`, on links that lose nothing.
The work was shaped on seeds below 12. [The manual's figures](../../../docs/performance.md#catching-up) are from others. A p99 of 200 workers still moves by a third by chance.

| what the trace showed | change | figure | before | after |
|---|---|---|---|---|
| A slice has two frames, so half of the time no reply was "under way", and a paused guard went unnoticed for 4 s | A read that is in line behind a download counts as under way | live wait as a guard hangs, test | 6.7 | under 5 |
| | | everything on `edge`, p99 | 54.1 | 50.5 |
| A post that came while its reader was connecting was one more waiting post. Behind a later one it was backlog | Mail under 10 s old goes first, in a frame of its own, which the guard sends before other groups' first frames | test | 23 | under 5 |
| A post that came while the member waited for its proof or its disk shared the last frame of the older posts | The older posts end their frame | test | 11.5 | under 5 |
| | Those three, and the next | live on `edge`, p99 | 7.4 | 4.7 |
| Other groups' backlogs excused a group's read that had lost both routes | Their later frames now count against it | test | 23.7 | 11.1 |
| When the worker's second handshake packet was lost, it measured a third of the way up, and its groups left over 10 s | It times the last acknowledgment, and not the first | not timed alone | | |
| The guard took a filling link for a faster one, sent three times its rate, and lost four packets in ten for 3 s | It searches again only past the handshake's rate | newest 50 on `edge`, p99 | 7.7 | 5.9 |
| A lost first read was asked again 1.1 s after later reads had their receipts | It waits 0.35 s | newest 50 on `geo`, p99 of 400 | 5.2 | 3.9 |
| One first answer in five loses a packet | Parity, one packet in nine | the same, p90 / p99 | 3.1 / 3.9 | 2.7 / 3.6 |
| A poller's requests for groups filled the way up, so its slices and acknowledgments waited | Three groups a round trip, beside its own backlog | its backlog with 60 quiet groups, test; 23 with none | 32 | under 26 |

On seeds 20 to 27, the live p99 on `edge` went from 6.7 to 4.9. Without the guard's new order it was 6.3, and leaving out young mail, lost group reads or either change to the rates did not raise it.
**The gain in `edge`'s newest 50 did not hold there:** 6.9 before, 7.9 after, and 6.9 without the change to the handshake's timing.

A second backlog, behind a half-read one, was also asked for twice: whole, and as slices. The whole request now waits for the marks of the read that is open.

**Padding.** A follower's guard sees the size of young mail as it would have seen that push a few seconds earlier. A poller's frames are as they were.

## Costs
- Parity made the whole text of 25 groups 0.5% slower, which broke a test's limit. So it is now two packets, for the first twenty, and the oldest run has full pages, which did not mend it (1.093, against 1.09). Long frames after a group's first did: 1.085 to 1.088 on three sets of seeds. On `edge` it only moved the median from 4.0 to 4.2, so a link with a small window gets none.
- Groups that wait their turn are later. With an earlier form of that change, `homecoming-urgent` on the cell had urgent texts at 30 s for 36, and the last urgent post at 54 for 45.
- The rehearsal now waits for `wake_at`, as a run does. Before, the end of the backlog was seconds old, and would have passed for live mail. Both sides of each row have that.

## Lost
- **Pushes before the worker's own newest mail:** 4.7 against 4.6 at p99.
- **A narrow window for a read link's uploads** ([the patch](../../experiments/live-mail-and-tails.patch)): the cell's everything went from 62 / 85 to 59 / 80, but it would hold a follower's subscriptions to two packets a round trip.
- **At most four unsent reads:** the cell's everything stayed at 61, with a p99 of 86 for 88.
- **Choosing the newest again once the member has its proof:** it missed posts that came during the wait for the disk.
- **Counting no round as rising below the handshake's rate:** short downloads on a link that reorders took 4% longer.

## Wrong guesses
- Slices that are asked again were blamed for the cell's everything. The slowest workers' links are busy for 80 to 92% of the time, so it is mostly bytes at a rate that chance has drawn low.
- Young mail alone was expected to mend the live wait, and took its p99 only from 6.8 to 6.6.

## Reordering (K46)
In the slow runs the sender never learned that the link reorders. It learns from late packets that are acknowledged, and quinn tells nothing of one that it has already called lost. With a small window that was all of them, and the seeming loss then set a ceiling.
Now a link whose round trips jitter, and that seems to lose a sixteenth, is allowed up to 80 ms on trial. In 100 downloads of 6 s, the median / p95 / worst went from 1.42 / 2.67 / 3.9 times the floor to 1.37 / 1.61 / 1.85.
The trial is only for a link's first 50 kB, which leaves 1.32 / 1.63 / 3.2. With 100 kB or no bound, a policer that began later cost 1.68 times the bytes, for 1.30.
Allowing for the lateness in the sign of a queue gained nothing.

## On real processes
`links/reordering_slows_catch_up`, through `sync`, passed 16 runs of 16 at load averages of 71 to 108, where 2 had failed. Four still took 13 to 15 s against 8 to 11, so K46 stays open.
One run of `homecoming-text`, cut to 12 workers a class, broke no promise, but is invalid: its machine had no core to spare. The slowest live wait was 3.9 s on `geo` and on `edge`. Everything on `geo` took 29 s at the median, against 20 rehearsed, which needs a quiet machine to explain.

## Left
- About one worker in 200 on `edge` and the cell loses three probes by chance while its guard answers a knock, and takes the network for one that cuts flows. It moves to TCP in small pieces, and everything takes two to seven times as long.
- A live post of over 1 KiB is padded like a backlog's frame, so it can wait behind its own group's first 12 KiB and other groups'.
- Young mail is known by nodes' clocks. If they are 10 s apart, it waits as it did.
- `rough-links`' `throttled` was not traced. Everything took 24 / 63 s before, and 26.5 / 63 after.
- A quiet group still costs an onion, and a follower's all leave at once.
