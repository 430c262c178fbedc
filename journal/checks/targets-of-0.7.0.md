# The targets of 0.7.0, and what was measured

A model that did none of this work compiled the page from the journal and [the manual's figures](../../docs/performance.md). Each row links to the entry that has its method and accounts for a miss. Misses are in bold.
Waits are p99 in seconds, unless a row says otherwise. Where an entry lists its runs, all of them are here, the worse ones included. 0.6.0 is `492bff48`.

**Few figures were taken on the release's last commit.** A dash for the commit means that the entry does not name one.

| Method | Meaning |
|---|---|
| real | Real processes on one machine |
| fleet | Real processes on many virtual machines |
| rehearsed | The lab on a simulated clock, where CPU takes no time |
| simulated | The simulator, or a test's model |
| in turn | Three runs of each side, alternating with 0.6.0 on the same cores. **No other row was timed in turn,** so its figure for 0.6.0 is from another day |

## The morning storm

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [`storm-one-machine`](against-0.6.0.md#the-storm) | half of 0.6.0's | 26.3, 27.8, 29.3 | 10.5, 11.9, 10.1 | `a68ee058` | real, in turn | yes |
| Its failed fetches, % | under 2 | 20, 19, 23 | 1.4, 1.5, 1.3 | `a68ee058` | real, in turn | yes |
| [Saved to follower](../decisions/relays/appointments.md#the-result) with a third of that CPU, at worst | 5 | 29.7, 30.6, 10.1 | 1.5, 2.7, 2.7. A later single run gave 1.2 | - | real, in turn | yes |
| [Guards' goodput](../decisions/relays/overload.md#where-a-swamped-guards-cpu-goes) at three times their capacity, over the peak | 0.9 | 0.36 to 0.39 | **0.48; 0.63.** Debug builds kept 0.68 to 0.74 | - | real, single runs with a patched `surge` | **no** |
| The same at ten times | 0.9 | not in the journal | **0.21.** Another run lost a link and ended | - | the same | **no** |
| [`fleet-real`](../decisions/testing/whole-fleet.md) on seven read guards' machines | 8 | 11.3, before 0.6.0 | **not measured** | | | **no run** |
| [The same with real staff](../decisions/testing/where-the-time-goes.md), `fleet-staff` | 12 | never run | **26.3,** and 24.8 for whole wakers. The run failed, since followers waited up to **19** | `d9ba8582` | fleet, single run, partly the lab's waits | **no** |
| [The same, later](../decisions/storage/hot-swarms.md#what-the-fleet-then-showed) | 12 | never run | **16.8.** Followers kept their five seconds. The run failed for [one violation of order](../bugs/N4941-lab-delivers-an-own-post-early.md), which reading traced to the lab | `1231bd23` | the same | **no** |
| [The same, at the end](../decisions/testing/where-the-time-goes.md#the-answers) | 12 | never run | **17.6,** and 19.7 for whole wakers. The run failed, since 12 texts reached followers up to **10.8** late, on busier hosts | `e5df2050` | the same | **no** |
| The same on twice those machines | 7 | never run | **not measured** | | | **no run** |
| [A site burns in the storm](../decisions/testing/full-disks.md#the-whole-fleet): the catch-up | 15 | 58, in an invalid run before 0.6.0 | **43.3** for whole wakers, and 142 for mimes | `a9349f50` | fleet, single run of `fleet-full` in place of `fleet-sites` | **no** |
| A post in that storm | 5 | 19.7, in that run | **9.3** for all texts to followers, and 29 at worst | `a9349f50` | the same | **no** |
| [What a burning site adds](../decisions/relays/failures-at-the-peak.md) to any class | 10 | not measured | About 3 for wakers. One follower waited 7.0 | - | real, single run at a third of the size, with the lab starved | on one machine. The whole fleet has no like pair of runs |
| [Normal service after a stall](../decisions/relays/failures-at-the-peak.md#a-stall) of every node | within 3 | not measured | Within 3, but the line ends 7 later | - | the same | yes |
| [A waking's onions](../decisions/groups/cheap-waking.md) after enrolments | 9 | 16, 16 | 9, 9 | `77344943` | real, counted beside 0.6.0 | yes |
| The same after a revocation | 9 | 19, 18 | **11, 11,** or 10 for most of a large staff | `77344943` | the same | **no** |
| Its round trips: after enrolments; after a revocation | 2 | 3; 3 | 2; **3** for the group with a new key | - | simulated | **in part** |
| [No hot swarm](../decisions/storage/hot-swarms.md) | read copies, if those swarms are the tail | | They were the tail at first, and **no copies were built.** After other changes their reads still waited 1.3 to 2.2 on average | `d9ba8582`, `1231bd23` | fleet | **no** |
| [No class of link gets worse](../decisions/relays/beats.md#what-a-beat-costs-a-link) | | | Beats cost 2 MB on `mobile` **7%,** and a crowd 1 to 2% on `geo` and `edge`. The median waker's first message was **1.7 later** with appointments alone | - | simulated; real, in turn | **not quite** |
| [`curious`](../decisions/relays/staff-storm.md#the-storms-targets-apart-from-the-fleets) finds no more | | | It prints the same, but has no crowd | - | single runs | as far as it reaches |
| The goal, which is a calm network's wait | 3 | 3.0 to 3.3, calm | **9.0 to 9.7** in the storm, and 3.2 calm | as above | real, in turn | **no** |

| Done when | Holds |
|---|---|
| The rows are met in valid runs, or the journal shows attempts and accounts for the rest | For the rows that were run. **Two of the fleet's rows were never run,** and no storm of staff has been free of the lab's own waits |
| Each change has its gain alone | Mostly: [appointments](../decisions/relays/appointments.md), [beats](../decisions/relays/beats.md#each-change), [the waking](../decisions/groups/cheap-waking.md#each-change), [the book's log](../decisions/groups/book-log.md#the-gain-alone). The last has counts, and no times |

## One worker's catch-up

These rows are rehearsed, once on each side, with 400 workers a class on 16 seeds that shaped nothing. The new side is `6d47caf7` with the changes of `ea6a2349` and `4ea0d134`. [The entry](../decisions/link/what-the-slowest-wait-for.md#every-row-against-060) has the medians and the worst waits, and accounts for the misses.
[An earlier pair](../decisions/link/ends-and-blocks.md#every-row-against-060), on four seeds at `91f07430`, met more of the targets. A cell is `geo`; `edge`.

| | target | 0.6.0 | measured | the earlier pair: 0.6.0 | measured | met |
|---|---|---|---|---|---|---|
| An urgent text | 5.5; 8.5 | 11.3; 14.3 | 5.15; **8.8** | 9.1; 15.3 | 4.9; 7.3 | **on `geo` only** |
| The last urgent text or post | 8; 13 | 15.4; 25.75 | 6.5; **21.5** | 12.2; 18.0 | 6.6; **13.05** | **on `geo` only** |
| All text and previews, `homecoming-real` | 23; 22 | 27.8; 25.5 | **26.7; 24.4** | 27.3; 24.6 | **28.1; 23.8** | **no** |
| Photos alone legible | 42; 37 | 57.3; 50.6 | **46.5; 40.2** | 56.0; 47.9 | **45.7; 37.9** | **no** |
| Everything, `homecoming-text` | 23; 50 | 26.1; 55.9 | **25.8; 54.0** | 26.9; 53.0 | **26.2; 52.1** | **no** |
| The newest 50, `homecoming-real` | 3.2; 5.5 | 4.7; 6.0 | **5.0; 6.2** | 3.4; 6.3 | 3.1; **6.2** | **no** |
| The newest 50, `homecoming-text` | 3.2; 5.5 | 3.45; 7.3 | **3.3; 6.0** | 4.4; 6.2 | **3.3;** 5.2 | **no** |

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [The crowded cell](../decisions/link/what-the-slowest-wait-for.md#every-row-against-060): everything; the newest 50 | no worse | 76.75; 17.8 | 77.4; 18.7 | as above | rehearsed | within chance |
| [The same on real processes](../decisions/link/what-the-slowest-wait-for.md#on-real-processes): all text, for the slowest of 50 | no worse | 76.5, 73.1, 73.1 | 76.65, **84.5, 84.5** | as above | real, in turn | **not in two runs of three** |
| [The hostile links](../decisions/link/what-the-slowest-wait-for.md#the-four-losses-were-chance): `all-capped`; `bloated` | no worse | 27.0; 32.1 | 26.7; 32.4, with 1% more bytes. In the earlier pair no other link's p99 rose by over 0.4 | `6c44fb77` | rehearsed, and not again after the last changes | within chance |
| [The web app](../../docs/reference/web-app.md#figures) on `geo`: text and previews | 1.15 times native's 27.5 | 31 to 35 | 28.4, 28.7 | - | real, two runs at a load of 350, so no p99 | yes |
| [Its newest 50](../decisions/device/web-app-catch-up.md#what-is-left) | native's 3.3, plus 1.5 | not in the journal | **4.9, 5.3** | - | the same | **no** |
| Its text and previews with a quarter of the CPU | 34 | 46 | 31.0, 33.0 | - | the same | yes |
| [Its first load](../decisions/device/web-app-size.md#under-the-target), held by CI | 1.5 MB | 1.93 MB, when the work began | 1.46 MB, and up to 18 kB for a language | `bca4308c` | counted | yes |

| Done when | Holds |
|---|---|
| The rows are met or accounted for | Mostly. Two figures that rose on the new seeds, and the cell's slowest real worker, were not traced. [The shorter envelope](../decisions/device/shorter-envelope.md), [reports after text and two streams](../decisions/link/reports-and-tails.md) were weighed and not shipped. N167 is still open |
| Real processes confirm the rehearsals | **In part.** [Three runs in turn](../decisions/link/what-the-slowest-wait-for.md#on-real-processes) of `homecoming-text` confirm the medians on `edge` and the cell. On `geo` all text took 26 to 33 at the median on both sides, against 20 rehearsed, with the lab starved. The other two scenarios were not run |
| Each change has its gain alone | Yes, but for the backlog's request that goes twice |

## What the nodes spend

Ratios are to 0.6.0. [Quiet swarms](../decisions/storage/quiet-swarms.md#measured) and [saturation](../decisions/storage/saturation.md#against-060) account for the misses. The new side of these runs had a roomier heap, which was not shipped.

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| Members' CPU at the fleet's rate, ms a second | 0.5 | 290, 327, 380 | 277, 227, 229: **0.80** against the same runs' relays, or 0.70 plain | - | real, in turn | **no** |
| All nodes' CPU at that rate | 0.6 | | **0.86,** or 0.75 plain | - | real, in turn | **no** |
| Idle members, ms a second | 0.5 | 83, 80, 107 | 54, 47, 46: **0.56** | - | real, in turn | **no** |
| Sends through a leader's pause, ms | no worse | 13, 14, 33 | 12, 10, 11 | - | real, in turn | yes |
| [A saturated send](against-0.6.0.md#a-saturated-swarm) of 2 KiB, µs | 0.68 | 309, 272, 287 | 293, 321, 296: **1.03.** An earlier build gave 0.82 | `a68ee058` | real, in turn | **no** |
| A saturated send of 11 KiB, µs | 0.8 | 554, 471, 631 | 562, 556, 488: **1.00.** An earlier build gave 0.84 | `a68ee058` | real, in turn | **no** |
| A poll, µs | 0.7 | 212, 197, 194 | 194, 190, 194: **0.98.** An earlier build gave 0.94 | `a68ee058` | real, in turn | **no** |
| Sends a second over NATS's, at 2 KiB | 1.5, with a goal of 2 | 1.03 | **1.08, 0.94, 1.03** | - | real, three runs beside NATS | **no** |
| The same at 11 KiB | 2.3 | 2.08 | **2.07, 1.87, 2.28** | - | the same | **no** |
| [Each row with `crypto-mb`](../decisions/storage/saturation.md#eight-key-exchanges-at-once) | reported | | 0.85 of the default build for a 2 KiB send, and 0.80 for a poll. **The other rows are not measured** on a processor that can use it | - | real, three runs on a busy machine | **in part** |
| [A write-ahead ring](../decisions/storage/saturation.md#the-write-ahead-ring) is kept only if it gains a tenth | 0.9 | | 0.95 saturated, and 0.93 at the fleet's rate | a patch | real | left as an experiment |
| [New seeds](../decisions/storage/quiet-swarms.md#checks) of the simulator pass | 20,000 | | **About 16,000,** of which one failed and [was fixed](../bugs/N4700-failing-disk-forgets-its-witness.md) | `dd835a29` and later | simulated | **no** |
| `surge members`, `failover` and the power cuts pass | | | They passed. On starved cores `power-cut` twice missed the five seconds, and lost nothing | - | real | yes |

| Done when | Holds |
|---|---|
| The rows are met, or the journal accounts for the rest against the roofline | Every ratio is missed, and both entries account for what is left |
| Each lever has its gain alone, beside the designs that lost | Yes, but two sets of three small changes were each timed together |

## Full, cheap, shared disks

0.6.0 gave no figures on the shared disk, since [every run of it](../decisions/storage/shared-disks.md#real-processes) passed the time limit. Its figures there are from the first trial.

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [A send at mean load, while ten members scrub](../decisions/storage/shared-disks.md#the-table-of-targets) | 0.5 | 15 to 28 | 0.35, 0.31, 0.28 with the first scrub. **0.55, 0.48, 0.54** with today's scrub and one leader. **Today's pair is not measured** | `a1a3f176`, for the second | real, three runs each | **not known** |
| A pass of the scrub, in days | 2 | | 1.4 to 1.6 for the median member, and 1.8 to **2.2** for the slowest | `a1a3f176` | real, nine runs | **not for the slowest** |
| A send during a refill, over the calm one | 1.5 | 6 | 0.7 to 1.0 | `a1a3f176` | real, six runs | yes |
| [That refill's share](../decisions/storage/shared-disks.md#refills-on-quiet-cores-with-every-operation-counted) of the disk's rate | half | | **23 to 43%** | `a1a3f176` | real | **no** |
| [A middle's memory](../decisions/relays/replay-records.md) at 28 days, MB | 250 | about 400 | 140, and 147 at 42 days | - | the real keyring alone, sped up, single run | yes |
| [Disk under steady expiry](../decisions/storage/expiry.md#many-retentions-in-a-row), most MB in each retention | flat within 10% | | 306 to 324; 181 to 210, which is within 8% of its middle | `a64002da` | real, two runs of 12 and 24 short retentions | yes |
| [Memory under steady expiry](../decisions/storage/expiry.md#what-grows) | flat within 10% | | Within 5% from the eleventh retention. Until then the troughs double, as a cache fills | - | real, single run of 36 retentions of 30 s | once the cache is full |
| [The fullest swarm](../decisions/directory/levelling.md#figures), over the mean | 1.25 | 1.38, and over 2 if owners drop their mail | 1.21 to 1.25 | - | the planner's model, six seeds | yes |
| [One swarm at full depth](../decisions/testing/full-disks.md#one-swarm-at-full-depth), GB a member | 27 | 3.6, before 0.6.0 | **21,** with a refill and expiry | `accd39d8` | fleet, single run | **no** |
| [A twentieth's storm](../decisions/testing/full-disks.md#a-twentieth-of-the-fleet), on full disks over empty ones | 1.25 | never run | 4.9 against 5.1. The other run took **9.6,** while a host took half of a relay machine | `d9ba8582` | fleet, single runs | in one run of two |
| [2,000 nodes](../decisions/testing/full-disks.md#the-whole-fleet) hold 8 TB, copies included | 8 TB | never run | 8.0 TB, and every byte of every surviving copy was right | `a9349f50` | fleet, single run | yes |
| Violations in that run | none | | None, but **the five seconds were not judged** after the fire, and did not hold | `a9349f50` | the same | **in part** |
| Sends during the repair, over calm ones | 1.5 | | 1.5 s against 1.3 | `a9349f50` | the same | yes |
| A member's heap, MB | 256 | | 116 at most. In `fleet-staff` one reached **557,** and 131 in the next run | `a9349f50`; `d9ba8582`, `1231bd23` | the same | yes, since the fix |

| Done when | Holds |
|---|---|
| The rows are met or accounted for | Yes, but the first is not measured on today's code. One run stood for the two that were planned on the full disks |
| CI has a short test of the shared disk | Yes: `shared_disks.rs` in `swarmpost-replica`, on a simulated disk |
| The run's figures stand in the manual, with their method | [Yes](../../docs/performance.md#the-fleet) |

## Known losses and wrong answers

| Done when | Holds |
|---|---|
| Each script for the new losses, N4001 to N4021, says right, and so does its control | Yes, in one run each at `77344943`. Nine of the finders' ten scripts said right, as did all ten controls. The tenth no longer fills a mailbox, which now has a reserve, and so gave no verdict. Its port, `full_mailbox_hides_calls_for_help`, fills that too, and said right with its control. The other bugs had no script that could be run |
| Each mechanism has its property test, seen to fail without it | Their authors record that for [copies](../decisions/directory/a-copy-is-no-witness.md#tests), [one date](../decisions/storage/one-date.md#tests), [names](../decisions/device/a-name-is-written-once.md#tests) and [shutting out](../decisions/groups/who-is-out.md#cost-and-tests). [One level](../decisions/directory/one-level.md) has its tests, with **no record of their failing** |
| A new tester has tried to break them in pairs | Yes. [About 60 stories](mechanisms-of-0.7.0.md) found nine bugs, which were fixed |
| The data of all six releases opens whole | [Yes](release-of-0.7.0.md#the-upgrade), at `1ff4dd24` |
| The known issues hold no loss or wrong answer with a fix left to try, and true limits have moved | **No.** [N5091](../bugs/N5091-restored-device-corrects-withdrawn.md) is a wrong answer whose fix was too large for this release. [They](../../docs/known-issues.md) also name two limits of the design that can lose mail or mislead, and the five seconds can still be missed (K30, N4340) |
| The journal has each mechanism's cost, and the lines that it removed | Yes. Three of the five added more lines than they removed |

## One letter, and CI

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [A cold `.ci/run`](../decisions/testing/stages-side-by-side.md#runs) on 32 cores, minutes | 25 | 52 | 21.4, and passed. Two earlier ones failed, in 33 on a shared machine and in 19 | `a64002da` | real, single run | on that commit. **[Today's order](../decisions/testing/what-failed-at-random.md#the-last-runs-before-070) takes about 40, by estimate** |
| Cold runs that pass in a row | 5 | | **One.** [Later runs](../decisions/testing/what-failed-at-random.md#the-last-runs-before-070) passed and failed by turns | | real | **no** |
| [`.ci/quick`](../decisions/testing/stages-side-by-side.md#the-quick-check), minutes | 5 | | **not measured** | | | **no run** |
| [Files that a new kind of letter touches](../decisions/device/one-letter.md#how-many-files-a-kind-touches) | about 5 | 32 | In the device's three crates: 5 for replies, 7 for a timer's change, **22** for corrections with withdrawals, and **33** for receipts | `16271eba`, `aeea37f4`, `3ef095e9`, `8327b5a6` | counted | **only for replies** |

| Done when | Holds |
|---|---|
| Roll calls use the common queue | **In part.** Answers leave by the queue of jobs, and [not by the letters' outbox](../decisions/device/one-letter.md#options-that-lost) |
| The letters' module imports nothing above it, which CI checks | Yes: `letters_import_nothing_above_them_…` |
| Every order of the four ways gives the same conversation | Yes: `every_order_of_the_four_ways_…`. Before the change, 57 of its 92 runs failed |
| `ARCHITECTURE.md` shows the new way of a message | [Yes](../../ARCHITECTURE.md#a-letter-on-a-device) |

## Languages, voice, replies, corrections and receipts

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [Bytes that they add to a catch-up](../decisions/device/receipts.md#all-the-features-costs-on-the-finished-code) | 2% | 104,512 | 106,304, or 1.7%, for the worst backlog | `77344943` | counted | yes |
| Onions that they add to a waking | none | 9, 9 | 9, 9 | `77344943` | real, counted beside 0.6.0 | yes |
| Each is timed on a store of 100,000 messages | timed | | 0.3 to 0.5 ms of CPU for a correction, withdrawal, reply or "Got it", and up to 22 ms to list 99. **Voice notes and languages are not measured** | `77344943` | three runs in memory, on a busy machine | **in part** |
| [A voice note](../decisions/device/voice-notes.md#recording) of 30 s, kB | about 30 | refused | One part of 32 KiB in Chromium, by its rate. 30 in Firefox, before padding | - | real, single runs | yes |

| Done when | Holds |
|---|---|
| A new tester has done each on a phone-sized screen, in Arabic too | [Yes](a-new-worker.md), in Chromium at 360 px. No phone was used, and no speaker read a translation. The trial of a swarm's loss lost no mail, but [the week's record](release-of-0.7.0.md#the-records) has one |
| The field guide teaches them | [Yes](../../docs/worker/field-guide.md#the-chat-page) |

## The courier

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [Carrying 50 files](../decisions/device/courier.md#figures), over the time that their bytes need | 1.3 | no courier | 1.06 on `geo`, and 1.07 on a fast link. With a cut every 30 s, two files took **4** times | - | simulated, single runs | yes, with no cuts |
| [No relay learns more](../decisions/device/courier.md#what-the-drivers-guards-learn) than from any worker | | | **The driver's guards learn that it carries,** and how many files | | reasoned | **no** |

| Done when | Holds |
|---|---|
| Eight weekly trips pass in the simulator, on many seeds | Yes. CI has two seeds, and the 24 from 5110001 on also passed at `df243464`, once each |
| A roll call crosses a blackout on real processes, and in a real browser | Yes: [the week's record](release-of-0.7.0.md#the-records), and `browser/courier.test.js` |
| `curious` has tried the driver's view | [Yes](../decisions/device/courier.md#figures). The driver was right for 56 of 100, where shuffled labels reach 70 |
| A new tester has tried to break it | Yes. [About 40 stories](courier-and-inventory.md) found three bugs, which were fixed |

## The fleet's inventory, the manual and the release

| | target | 0.6.0 | measured | commit | method | met |
|---|---|---|---|---|---|---|
| [30 bare hosts](../decisions/directory/fleet-from-one-file.md#figures) to a healthy network: commands; seconds | 5; 120 | 82 commands for three sites | 5; 20.6, 22.8, 20.8 | - | real, in namespaces on one machine | yes |
| Mail's wait in an upgrade to a new level, seconds | 60 | | 5.7, 6.3, 6.7 on 12 hosts, and 38 on starved cores. Nothing was lost | - | the same | yes |
| The README's words | 900 | about 1,500 | 875 | `df243464` | `wc -w` | yes |
| Words of the worker's guides; the coordinator's | 4,000; 2,000 | | 3,213; 1,686 | `df243464` | `wc -w` | yes |
| [The operator's](a-new-operator.md#the-budget) | 8,000 | | **12,235** | `df243464` | `wc -w` | **no** |
| [The reference; the protocol; design, promises, threats and testing](../decisions/testing/readable-manual.md) | 11,000; 25,000; 10,000 | | **17,372; 35,575; 17,506** | `982c91b1` | `wc -w` | **no** |

| The release | Holds |
|---|---|
| Somebody new follows each guide | Yes: [a worker](a-new-worker.md), and [an operator and coordinator](a-new-operator.md), who list what they left out |
| Somebody who wrote none of the code lists the promises, and checks records against them | Yes: [the list](promises-of-0.7.0.md), and [the records](release-of-0.7.0.md#the-records) |
| That is repeated after the last fixes | It last ran at `1ff4dd24`. **Fixes have landed since,** among them that of [N5090](../bugs/N5090-loss-drops-a-text-corrected-elsewhere.md) |
| A loaded 0.6.0 is upgraded with kills, and its manual's scripts still work | [Yes](release-of-0.7.0.md#the-upgrade), at `927fa579` |
| On a fresh clone, the README's commands and an install from a git URL work | [Yes](release-of-0.7.0.md#a-fresh-clone), at `3ed61cef`, with the installed program in place of `cargo run` |
| Each open bug has a test that is expected to fail | **All but N4340** |
| The dependencies' licences include `bzip2-1.0.6` | [Yes](release-of-0.7.0.md#dependencies) |
