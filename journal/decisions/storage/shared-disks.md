# Mail comes first on a shared disk

## Problem
The sizing guide lets ten members share a host, and named no speed for its disk. Every fleet run gave each node a disk of its own. A trial with one emulated disk of 300 operations and 12 MB/s for ten
showed a collapse (N4030): the scrubs alone took the p99 send to 15 to 28 s. With the scrub cut, a refill still took it to six times the calm one, because five senders could have 20 MiB in flight, which is 1.7 s of that disk.

## What the disk can give
Ten passes of 27 GB in two days need 1.56 MB/s: 13% of the disk, or 156 kB/s for each member. A refill at half its rate needs 50%. Mail took 23% in the first trial, in which the index's I/O was free.
That makes 86% with no sync counted for the refill, so both fit only just. At the peak, mail alone took 89%, and neither fits.

## The design
`Pace`, in `swarmpost-disk`, is the one rule. Work goes in steps, and times each with its wait in the queue. A step in time lets the next grow, a late one shrinks it, and if the smallest is late the work rests for a multiple of the lateness.
[Replication](../../../docs/design/replication.md#mail-comes-first-at-the-disk) has the figures.

- **The scrub and the survey of files are jobs that judge nothing,** like readers' jobs. What they cannot read, or find changed, the thread looks at again by the old rules. The survey was 3,300 calls on the thread every 8 s at full depth.
- **A copy's frames wait at the receiver.** Frames on that connection could always be late, so holding them needs no new rule for safety. Credit alone cannot go below one frame for each of five senders, and its rate depends on the round trip. Credit is kept to keep the wait short.
- **Deletions stay in the log's own sync job.** A job of their own could outlive the log, and delete a successor's file of the same name.
- **Fjall has no throttle,** but it calls our filter for each row of a merge. The filter syncs the growing tables after each step, and sleeps.

It removed `set_readers_wait` and its two fixed rests: a node's own readers now slow the work just as a neighbour's do. It costs two fields in each replica frame, a job every 6 s, and syncs of the files of heads.

## Real processes
`journal/experiments/shared-disk.py` ran `scenarios/shared-disk.toml`: 60 members on six disks, release builds, a quiet machine of 32 cores, old and new in turn with a new seed for each pair. Old is `492bff48` with the lab's new key. Waits are of sends up to 1,000 bytes.

| new | seed 4711 | 4712 | 4713 | target |
|---|---|---|---|---|
| send while scrubbing: median; p99, s | 0.16; 0.35 | 0.15; 0.31 | 0.12; 0.28 | 0.5: met |
| send during refills: median; p99, s | 0.17; 0.35 | 0.16; 0.30 | 0.14; 0.24 | 1.5 times calm: met |
| each of four refills, MB/s | 2.2 to 3.6 | 2.9 to 3.8 | 3.9 to 4.0 | 6: **missed** |
| scrub: median member; slowest, kB/s | 149; 101 | 139; 81 | 143; 66 | 156: **missed**, at 2.1 to 2.2 days, and 4.7 at worst |

Every check passed in these three. **The old version gave no figures:** all three runs were cut off at the limit of 175 s, where the new took 136 at most, and the script prints only at the end. Its only figures on real processes are the first trial's, above.

| one refill on a fast disk, MB/s | 4711 | 4712 | 4713 |
|---|---|---|---|
| old | 222 | 230 | 273 |
| new | 212 | 265 | 283 |

Those refills last about a second, so they show no large loss, and nothing finer.

The misses are not fully explained. A refill's time includes about 1.5 s of the member's start, and the four overlap, at times on one disk. The lab also charges the index's reads, and the traffic is skewed, so the disks are probably
busier than the model's. Their use was not recorded. With five members on a disk, one refill ran at a steady 7.3 MB/s. The p99 has room to spare, so the next trial is 80 ms for a copy's step and a factor of 24 for the scrub, with the disks' use counted.

## Each change alone
These are from the deterministic model in `swarmpost-replica`'s `tests/shared_disks.rs`. A wait is the leader's alone, with no onion, and is 41 ms at p99 when nothing else runs. Each p99 is of a few hundred sends, so it is nearly the worst.

| p99, ms, and rate | ten scrubs | one refill | five at once | ten senders |
|---|---|---|---|---|
| old | 1,332; 300 kB/s or more | a neighbour refused a send | 5,018; 7.3 MB/s | 1,030; 7.1 MB/s |
| **all** | 41; 239 kB/s | 118; 7.1 MB/s | 199; 5.3 | 206; 6.7 |
| scrub as a job, with no rest | 165 | 179; 6.9 | 312; 5.0 | 264; 4.1 |
| without the receiver's queue and credit | 41 | refused | refused | 206; 6.7 |
| without credit | 41 | 105; 7.0 | 199; 5.8 | 206; 6.7 |
| without the sender's rest | 41 | 118; 7.1 | 199; 5.3 | 261; 8.5 |
| the receiver's steps never grow | 41 | 80; 6.5 | 261; 5.9 | 206; 6.7 |

So most of the scrub's gain comes from leaving the thread, and the copy's from the receiver's queue. Credit gains nothing here, but without it a voter that mail awaits took over 3 s to return.
Without paced deletion a send waited for every file of an expiry. **The throttle of the index and the survey were not measured.**

## Rules that lost
Three seeds each, in that model. The scrub's factor was 32, and a copy's 8 unless the row names one.

| rule for copies | one refill: MB/s; p99, ms | five: MB/s; p99 |
|---|---|---|
| **late after 50 ms, factor 4** | 6.9 to 7.2; 104 to 127 | 5.3 to 5.8; 199 to 335 |
| no rest | 7.6 to 7.7; 101 to 116 | 6.8 to 7.0; 304 to 394 |
| factor 8 | 6.1 to 7.0; 93 to 115 | 4.6 to 5.3; 199 to 335 |
| factor 16 | 5.1 to 6.1; 92 to 111 | 4.0 to 4.9; 199 to 335 |
| late after 25 ms | 3.3 to 3.6; 53 to 59 | 4.1 to 4.8; 199 to 335 |
| late after 100 ms | 7.4 to 7.8; 155 to 199 | 4.8 to 6.0; 238 to 335 |
| late after 200 ms | 8.4 to 8.5; 380 to 404 | 5.8 to 6.3; 393 to 437 |
| always rest as long as the step took | 4.4; 52 to 72 | 6.2 to 6.5; 248 to 335 |
| rest by the square of the time | 6.3 to 6.4; 84 to 145 | 4.9 to 5.6; 238 to 335 |
| rests averaged over four steps | 6.7 to 6.9; 89 to 104 | 5.6 to 5.9; 231 to 297 |
| rests drawn at random, by half either way | 6.4 to 7.5; 91 to 116 | 4.6 to 5.8; 188 to 301 |

For the scrub, the first proposal was to rest 50 times as long as each read. That gave the slowest member 53 to 84 kB/s. Resting 40 times the lateness beyond 5 ms gave 160 to 200, and 32 times 239 to 247.
The trial's switches are in `journal/experiments/shared-disks-rules.patch`.

## Wrong guesses
- **That neighbours resting in step caused the high p99 of many copies.** Averaging and jitter changed nothing that three seeds could show. The worst waits barely move with any rule, so they probably come from the common start, before any step has been timed.
- **That exempting a log's growth from the pace was enough.** With every fsync at 200 ms, each exempt frame began a new rest, and the backlog never moved. A copy is now owed twice the growth, so it always gains.
- **That the model's rates would carry over.** Real processes got about half of them.

## Where a real run's disks go
The same scenario ran once with every operation logged (`journal/experiments/shared-disk-trace.patch`), in a debug build on a busy machine, with seed 4711. The emulated disk's prices are counts, so the shares hold. The p99 was 0.25 s when calm and 0.33 s in refills.

| share of a disk's time, when calm | |
|---|---|
| mail's fsyncs | 19% |
| ten scrubs, at 175 kB/s for the median member | 16% |
| reads of `pulse` and of each log's `base` | 13% |
| fsyncs of `pulse` | 3% |

So the disks are half busy before any refill, where the model has a third. A real kernel would serve the third row from memory, but the lab charges every read, and it was left so.
A refill then got 42 to 52% of its disk's time. An eighth of that is the syncs themselves, and each shard of 2 MB costs five syncs of folders besides, so the rate was 2.3 to 3.9 MB/s. **Half of the disk's bytes is out of reach in this scenario** unless scrubs stop.
The scrub's step ended with the record that passed 128 KiB, so nearly every step was two reads and waited twice. It now aims at 94 KiB, which is always one read.
In the model that took the slowest scrub from 239 to 255 kB/s, and one refill from 7.1 to 6.5 MB/s. Letting a copy's step take 70 ms gave 7.1 back, but took the model's p99 from 108 to 176 ms, so 50 ms stays.

One real run followed, with the same seed, on a machine whose load was 184 on 32 cores. Every check passed. The median scrub went from 175 to 219 kB/s, and the slowest from 102 to 161, so **every pass now ends within two days**.
The p99 was 0.53 s when calm and 0.34 s in refills, and refills ran at 1.1 to 2.8 MB/s. Those are worse than before. Waits for a core probably explain it, since the busier spell had the shorter waits, but no run on a quiet machine has shown that.

A paired run with 0.6.0 was tried again, with three labs at once on 32 cores. They starved each other, and no version printed a figure within its limit of 240 or 320 s. Run one lab at a time.

## A slow disk, or a busy one
To one node, a queue and a latency look alike. They differ over time: a busy disk is sometimes quick.

| rule | verdict |
|---|---|
| Allow for the quickest step of the last few minutes | Rejected on paper. Two refills keep a disk busy all the time, so each would take the other's steps for latency, and both would grow without end |
| Allow for the quickest step ever | Rejected on paper. A disk that turns slow is never noticed |
| **Raise the allowance only after 32 smallest steps in a row were late, and lower it at any quicker step** | Chosen. All paced work is resting then, so it cannot be the cause. Every 33rd step is small again, to look |

| on a disk of 12 MB/s whose fsyncs take 200 ms | MB/s |
|---|---|
| before | 0.35 |
| the allowance alone, with fsyncs that cost nothing for bytes | 1.4 |
| with credit for two steps | 3.5 |

With credit for a quarter of a second, frames trickled in during an fsync and each waited for two. Each new segment costs three more fsyncs, so about 4.3 MB/s is the most that steps of this length can give.
Nine refills on one cheap disk did not raise each other's allowance: the p99 was 296 ms, against 293 before.

## Ten senders rested too long
After the changes above, `ten_members_that_send_copies_leave_their_disk_to_mail` took 11.3 s for its 60 MB, against a limit of 10 s and 8.9 s before. Quiet swarms had landed in the same hour, so each change was taken out alone.

| seeds 1 to 12 | the test's seed, s | mean, s |
|---|---|---|
| before both (`a64002da`) | 8.9 | 9.2 |
| the same, with the scrub's step of 94 KiB | 9.6 | 9.9 |
| after both (`574a342a`) | 11.3 | 10.3 |
| the same, with the scrub's step of 128 KiB | 9.8 | 9.5 |
| the same, without the allowance for slow disks, or with the old rule for awaited copies | 11.3 | 10.3 |

**The scrub's smaller step cost 0.7 to 0.8 s.** One read is less late than two, so the scrubs rest less and take more of the disk, as was intended. All else, quiet swarms included, moved the mean by 0.3 to 0.4 s, which is near the noise
of twelve seeds and was not traced further. Neither change alone fails the test's seed. The old code had little room too: it missed the limit on 4 of 20 other seeds.

The room was lost in the senders' rests. A frame is three reads, and each read waits in the queue, so a frame takes about three times what an fsync waits. A receiver's step is one fsync, but both had the same rule.
In a trace, all ten first frames took nearly 400 ms, and then all ten senders rested for a second together. The disk was idle for about a quarter of the run.

| rule for senders, seeds 1 to 12 | mean and range, s | over 10 s | mail's median; p90; p99, ms |
|---|---|---|---|
| factor 4 | 10.3; 8.9 to 11.6 | 6 | 41; 85; 216 |
| **factor 2** | 9.0; 8.2 to 9.5 | 0 | 41; 101; 227 |
| factor 4, with a frame judged as two steps | 8.2; 7.6 to 8.9 | 0 | 47; 117; 241 |
| no rest | 7.2; 6.8 to 7.6 | 0 | 111; 173; 248 |
| factor 4, and no rest over 500 ms | 10.6; 9.9 to 11.8 | 11 | 41; 99; 219 |
| factor 4, and 48 for the scrub | 9.8; 8.8 to 11.1 | 3 | 41; 85; 221 |

Waits are means over the seeds. Of the rules that always pass, factor 2 costs mail least, and it leaves the scrub's rule alone. It was then checked on other seeds, and on copies long enough for 32 late steps in a row,
in case senders that rest less took each other for a slow disk. Mail's waits show no sign of that.

| | 60 MB, seeds 101 to 120: mean and range, s | over 10 s | p90; p99, ms | 300 MB, seeds 101 to 104: mean, s | p90; p99, ms |
|---|---|---|---|---|---|
| before both | 9.3; 8.2 to 10.8 | 4 | 85; 224 | 41.8 | 80; 150 |
| after both | 10.1; 8.9 to 11.6 | 10 | 86; 217 | 45.4 | 85; 159 |
| **factor 2** | 8.8; 8.0 to 9.6 | 0 | 104; 236 | 39.6 | 100; 170 |

So mail's p90 pays 15 to 20 ms while ten members of one disk send at once. All of these figures are the model's; no real processes ran.

## Refills on quiet cores, with every operation counted
`shared-disk.py` ran seeds 4711 to 4713 on a quiet machine, in release builds. The variants ran side by side, on eight cores each, and not in turn. The code is `a1a3f176` with [the new listing](reads-during-refills.md),
`shared-disk-stamp.patch` and then `shared-disk-refills.patch`. A quiet swarm still had one leader then. Every check passed in all nine runs.

| | as it was | leaders spread for a refill | that, and a step of 100 ms |
|---|---|---|---|
| calm p99, s | 0.55, 0.48, 0.54 | 0.55, 0.49, 0.53 | 0.60, 0.40, 0.61 |
| p99 during refills, s | 0.41, 0.42, 0.48 | 0.44, 0.50, 0.54 | 0.44, 0.73, 0.77 |
| twelve refills: median; range, MB/s | 3.1; 1.6 to 4.5 | 3.5; 2.7 to 5.1 | 4.3; 2.6 to 5.2 |
| scrub: median member; slowest, kB/s | 201 to 216; 145 | 203 to 228; 159 | 204 to 224; 144 |
| the receiver's disk is busy | 85 to 89% | 87 to 90% | 88 to 95% |

| share of the receiver's disk, with leaders spread | calm | refill |
|---|---|---|
| the copy's fsyncs, about 15 a second | | 36 to 38% |
| mail's fsyncs, 30 a second | 19 to 21% | 21 to 22% |
| scrubs, and reads for other copies | 16 to 19% | 12 to 13% |
| the survey's reads of each `base`, 20 a second | 7% | 6% |
| `pulse` | 5% | 4% |

- **The disk is full, so no pace reaches 6 MB/s.** A frame of 256 KiB costs 28 ms with its fsync, so 6 MB/s needs 64% of the disk. The other rows take 44%. Steps of 100 ms gained 0.8 MB/s, but one run's p99 was 1.8 times calm, so 50 ms stays.
- **One leader made the slowest refills.** On a loaded machine a trace showed one sender reading every frame, in three reads that each waited in its own disk's queue, while the receiver's disk was idle for 27% of the time. Leaders are now always spread.
- **The calm p99 of 0.53 s was real,** and not a wait for a core, as was guessed above. All three columns had one leader while calm. It was 0.28 to 0.35 s before quiet swarms and the scrub's smaller step. Which of the two did it is not known, and it has not been measured since leaders were spread again.
- **Reading a base only when its stamp changes** took the model's slowest scrub from 255 to 300 kB/s. It did nothing in the lab, whose wrappers of the disk do not pass `change_stamp` on. A kernel caches those reads anyway, so it was left as a patch.
  For the same reason, no run of the lab has used stamps to notice an overwritten segment.
- **0.6.0 again gave no figures.** With the lab's key (`0e581ed3`), none of three runs ended within 260 s, where the others took 174 at most. Its lab was not changed to end sooner.

## The table of targets
| ten members on that disk | before | target | now |
|---|---|---|---|
| p99 send at mean load, scrubbing | 15 to 28 s | 0.5 s | 0.28 to 0.35 s with spread leaders and the first scrub. **0.40 to 0.61** with one leader and the present scrub. The present pair is not measured |
| a pass of the scrub | | two days | 1.4 to 1.6 days for the median member, and 1.8 to 2.2 for the slowest |
| p99 send during a refill, over the calm one | 6 | 1.5 | met: 0.7 to 1.0 |
| a refill's share of the disk's rate | | a half | **missed:** 23 to 43%, with the disk nine tenths busy |
| a middle's memory at 28 days | about 400 MB | 250 MB | met: [147 MB](../relays/replay-records.md) |
| disk and memory under steady expiry | | flat within 10% | [met once the caches are full](expiry.md#what-grows) |
| the fullest swarm, over the mean | up to 2 | 1.25 | met in the planner's model: [1.21 to 1.25](../directory/levelling.md) |

## Still open
- The search beyond known damage, and the check each second that a log's last segment is there, still run on the thread. Checkpoints, and the deletion of a whole shard that has moved, are not paced.
- A disk that mail alone overloads for over half a minute passes for a slow one, and a refill then takes up to half of it until one step is quick.
