# The first seconds of a catch-up

## Problem
Live mail waited over the promised 5 s behind groups' backlogs, a text in the outbox slowed the newest 50 on a crowded cell, and a second device's wait for its list had never been measured.
Figures are as in [urgent mail](urgent-first.md), for `homecoming-text`. Each change was timed alone.

| change | figure | before | after |
|---|---|---|---|
| Short frames and pages for all of the newest | newest 50, `edge` | 4.1 / 8.6 | 3.8 / 6.0 |
| Each group's first frame before any second | live, `edge` | 0.7 / 11.6 | 0.7 / 9.1 |
| Receipts pass everything, and a read without one is lost | the same | 0.7 / 11.6 | 0.7 / 11.6 |
| Both of those, with all else on | the same | 0.7 / 11.4 | 0.7 / 7.2 |
| The list goes as `Text` | newest 50 with `--sibling`, `edge` | 7.7 / 10.1 | 4.2 / 6.8 |
| | the cell | 12.9 / 22.8 | 8.3 / 21.4 |
| A poller's groups wait for its newest on a thin link | newest 50 with `--outbox`, the cell | 12.8 / 24.9 | 8.6 / 26.6 |
| | that text | 7.4 / 16.7 | 6.2 / 14.9 |

The next two were timed in the simulator's test of 25 groups, on top of the rest.

| change | figure | before | after |
|---|---|---|---|
| A short frame is a push, and takes its stream along | slowest live message, 2G, median of 5 | 4.1 | 1.4 |
| A follower with many groups and a long round trip dials its send link just behind its first read | slowest send, satellite, mean of 32 | 3.3 | 2.4 |

## Lost
[The patch](../../experiments/first-seconds.patch) has both.

- **The first read twice.** It took the p99 of the first message on `geo` to 2.0, and made the newest 50 worse: 2.2 / 3.5 to 2.3 / 4.2 in twelve seeds, and 3.8 / 6.1 to 4.4 / 8.5 on `edge`. Both answers flow for a round trip, and the one that is kept may be the one that the guard serves second.
  Both went to the leader, so that no second member learned who was online.
- **The send link after the read link, with an outbox.** The cell's newest 50 went from 9.1 to 8.0, and the waiting text from 6.0 to 8.1.

## Wrong guesses
- First frames first made live posts slower: a post behind its own group's first frame waited for every other group's.
- Faster live mail seemed to slow sends. The test's first send only came earlier, before the send link was up.
- Dialling that link at once put its handshake before the first read. After 12 ms, one run in seven of 500 texts took 9.4 s, which was not traced. After 50 ms, one in forty took 7.2 s, against 6.3 without it. So it is kept for workers with eight groups or more, where alone it was seen to gain. On short round trips it gains little, and one seed of `a_follower_over_tcp_hears_within_five_seconds_of_a_spell_of_restarting_guards` then missed its limit. That was not traced either, and may be a weakness that other timing only hides.

## Left
The newest 50's p99 is a lost packet or request, and on the cell a guard that pauses after 10 s. Parity packets were not built. A quiet group still costs an onion, since asking for several in one would tie them together.

Together, [the figures](../../../docs/performance.md#catching-up) still miss most targets. The live p99 on `edge` went from 11.6 to 7.5, and in `homecoming-urgent` from 21 to 6.7, so both are over 5 s; the rest was not traced.
Everything on the cell went from 62 / 83 to 65 / 95, and with an outbox from 64 / 86 to 66 / 85. Its onions rose from 87 to 106.
