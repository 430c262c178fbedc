# Expiry: each shard's own clock

## Problem
No clock may shorten a message's life, parts must outlive their head, an idle shard must cost next to nothing, and cursors must
survive the deletion of every entry that mentioned their mailbox.

The first release stamped mail by the third-lowest wall clock among the voters, and expired it by the third-highest. That bears two
wrong clocks, on the guess that clocks fail one at a time. They do not: a swarm's members share a time server. With three of five 30 days slow for 10 s, one
stamp was dated a month back, the rule that "a later stamp corrects an earlier one" dragged all the others with it, and all 1,950 waiting messages
were gone while the status said Healthy.

## Options
| option | result |
|---|---|
| A wider quorum of wall clocks, or a cap on each step | Five wrong clocks agree as well as five right ones. A cap needs a measure of elapsed time, and then the wall clock adds nothing. |
| A time in each message's entry | It is taken before the commit, which may come much later, and it costs bytes in every entry. |
| The shard's own clock: the last stamp, plus what this process has measured since it applied that stamp | Chosen. In a model with reboots, power cuts, changes of leader and late commits, nothing expired early in 600 runs. |
| The same, but mail takes the stamp before it | Expired early in the model. |
| The same, on a timer that the time service slews | Expired early in the model. The nodes' timers use `CLOCK_BOOTTIME`, which is slewed, and takes suspended time from the hardware's wall clock. Age uses `CLOCK_MONOTONIC_RAW`. |
| The same, counting only within a leader's term | Almost nothing expired while leaders kept changing. So followers keep the clock too. |
| The same, counting from when a stamp is proposed | In the model a late commit cut a life to 0.84 of the retention. |

Counting from each stamp's commit has a cost: the clock loses the time that every stamp takes, which at a short retention is a commit in each 250 ms.
The model's late commit did harm only because a stamp covered all mail before it in the log, committed or not. Here a stamp covers only what the leader had
applied when it read the clock. That mail was saved before the reading, so a leader may count on from the start of its term and lose nothing, and only its
successor counts from a commit. This step was reasoned, and is checked by the simulator's true clock, not by the model.

On real processes, `scenarios/wrong-clocks.toml` gave 894 violations of "saved" and 30 of "ordered" with the first release, and none with this clock (one run each).

**The price.** A swarm that was off for a month sees just what one sees whose clocks jumped a month during a reboot. So time spent off cannot count, and
mail has no deadline by the calendar. A shard that holds mail now stamps every 20 minutes even if none comes, since a restart of every member loses the time since the last.

**Released stamps** may be wrong either way, and nothing says which. They are passed over, and the first new stamp covers all waiting mail. For one retention
a disk may hold up to twice its usual mail. That one stamp can cover millions of entries, so an expiry now stops after 50,000 even within a stamp.

## A resend after expiry
An ID stays in the index until its parts expire, a day after its head. In that day a resend was "saved" and not stored. The leader now looks at whether the
head has expired, not at whether it remembers the ID. A message that was dropped and is resent in that day is stored again too, as it would be a day later;
the device hides it.

## An idle shard's disk
A segment goes when the snapshot passes its last entry. The last segment with mail also holds the stamps and the expiry that came after, which no later expiry
covers if no more mail comes. Having the last expiry cover itself was not enough: any entry just behind it, or a log that the release had left so, would keep the segment for good.
So each copy looks for itself. When it has no mail, and its log has stood still for a round, its snapshot replaces the whole log.

## Parts
Parts live a day longer, and a head is refused if its parts are a day old. With late stamps that is not enough: a head's stamp can
come any time after its parts'. So each head's entry names the log index of its oldest part, and the bulk lane never expires past the
oldest part of a live head. The day now only bounds how long a head can hold segments back.

A day's grace on a retention of minutes would keep the whole log for a day. The grace is capped at a fourteenth of the retention.

## The snapshot is newer than its index
A snapshot "as of the oldest live entry" would need each mailbox's counters at that past moment: either a second set of counters or a
scan of every segment before it is deleted. It holds today's counts of items gone instead. Those only rise, and each entry carries its
own number, so a member that replays the log over the snapshot skips what is already counted and ends in the same state.
(`a_member_that_joins_between_the_two_lanes_expiries_counts_alike`)

## Many retentions in a row
The aim was disk and memory flat within 10% over 28 days, sped up. `swarmpost-lab cost expiry` ran twice on real processes of `a64002da`, on a very busy machine. Each retention stands for 14 days, but holds a fortieth of a full member's messages or less.

| one member, from the fifth retention on | 12 retentions of 60 s, 400 sends a second of 4,000 bytes | 24 of 30 s, 2,000 a second of 600 bytes |
|---|---|---|
| most disk in each retention, MB | 306 to 324 | 181 to 210 |
| memory at each one's end, MB | 64 to 94 | 66 to 94 |

The disk is flat. Memory is **not within 10%**: it climbs for several retentions and falls back, probably with the index's batches and merges. Both runs peaked at 94 MB, but its troughs rose, from 64 to 71 and from 59 to 76, so a slow leak was not ruled out until [the longer run](#what-grows).
In the second run the machine stalled for two retentions, which the table leaves out. Memory was then 123 MB, sends were refused, and so the run ended without its audit.
Steady expiry at 27 GB has not been run. The same mailboxes were used throughout, so the 90 bytes that [each new mailbox keeps for good](../../bugs/K32-one-device-passes-for-many.md) did not show. For 60,000 workers those are 18 kB a member.

### What grows
Nothing grows for good. One sample in each retention had met a saw-tooth at different places, so the command now prints the least and the most of twenty. This is one run of 36 retentions of 30 s, at 1,500 sends a second of 600 bytes, on a very busy machine.

| one member's memory, MB | retention 1 | 4 | 8 | 11 to 23 | 24 to 36 |
|---|---|---|---|---|---|
| least | 38 | 51 | 65 | 73 to 75 | 73 to 75 |
| most | 73 | 86 | 98 | 98 to 108 | 100 to 108 |

From the eleventh retention on, the troughs are flat within 3%. The peaks stay within 5% of their middle, and vary with where the samples fall.
Heaptrack then followed one member through 14 retentions at 1,000 a second, with the system's allocator. Its heap peaked at 64 MB.

| at the peak | MB | |
|---|---|---|
| heads and slots that await the index's next batch, and the batch's copy of them | 42 | the saw-tooth. Each batch frees them, and heads are bounded at 24 MiB |
| blocks of the index | 15 | the rising troughs. Its cache is bounded at 16 MiB, and fills over about ten retentions here |
| the replay record | 0.4 | |

A retention here has a fortieth of a full member's messages, so a real member's cache should be full in its first days. The saw-tooth is kept, since smaller batches [cost a catch-up more reads](cold-disks.md).
