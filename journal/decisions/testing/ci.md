# Running every test in CI

## The problem

At 0.4.0 CI took 46 minutes on 32 cores, and ran only the 18 scripts of open bugs, one of them skipped. The other 333 scripts in `regressions/`
and the three upgrade stories never ran. Its steps went one after another, as did the test binaries, and the first failure hid all later ones.

## What the scripts cost

One run of all 351 on 0.4.0's release build, ten at once, on 32 cores at a load average of 13 to 96, mostly from other work:

| | |
|---|---|
| Sum of their times | About 10,500 s, or 30 s each |
| Right, or wrong as `open.toml` expects | 350 |
| No verdict | `device/closed_group_loses_last_posts` |

That one stops at its first lost post. Since its bug was fixed it plays all twelve rounds, which outlast the kit's alarm of 420 s, so it could not pass. Given more time, it found that its followers no longer lagged, since 150 posts took 27 s. It now has a longer alarm. None of three faster ways to post showed the bug on 0.3.0, in one run each. [The original way does](../../checks/second-reading.md), so it stays.

We had feared that many scripts would be stale, or fail under load. In that run none did. They mostly wait, so they can far outnumber the cores.

## The options

| | |
|---|---|
| `cargo test`, one binary after another | Each binary ends with its slowest test, while the other cores idle |
| One pool, with nextest | Chosen. A simulation starts a thread for every core, and would now run beside tests on a real clock, so it gets `nice 19` |
| Everything at once on all cores | Not tried. A follower has five seconds, and the lab calls a run invalid once its driver is 0.5 s late |
| Timed stages after the rest | Safest, but the timed scripts alone add ten minutes at six jobs |
| 20 busy cores and 12 quiet ones, by `taskset` | Chosen. They still share one disk |
| Trying failed tests again | No. Many of these scripts show races, and a second try would hide them |
| Earlier releases as files in the repository | No: tens of megabytes each. They are built from history, in one target folder |

## What it takes

One run from a clean clone of 7ba567b5 took 22.6 minutes on 32 cores. Other builds shared the machine, at a load average of 35 to 130.

| stage | seconds | of CPU |
|---|---|---|
| `releases`, `build`, `wasm` and `lint`, side by side | 585, 484, 438 and 400 | 3,404, 3,297, 1,432 and 1,179 |
| `rust`: 1,882 tests | 519 | 5,428 |
| `scripts`, then `audit` | 486 and 248 | 1,586 and 1,291 |
| `timed`, then `episodes` | 610 and 148 | 778 and 356 |
| `stories`, then `browser` | 332 and 190 | 594 and 136 |

Compiling needs 9,300 s of CPU, or five minutes of all cores. After that the timed lane is the longest, and it mostly waits.

## What went wrong

- `cargo build -p swarmpost` resolves other features than `--workspace`, so the page's check compiled the program again. Side by side, it would have
  replaced it under running tests. Stages now use copies.
- Python exits with 1 after an exception, which is also "the bug showed". `record/dark_site_delays_links` thus passed as an expected failure in 0 s, with no network
  started. A verdict now needs a printed figure.
- The audit and some scripts mount their own `/dev/shm`, so neither the checkout nor the program may lie there.
- Since 0.4.0 a home knows that it was copied, and unpacking a fixture is copying. The tests of old data confirm the held changes, as a worker would.
  So they do not show that an upgrade in place holds none.
- A first run beside eight other builds reached a load average of 360. It listed about 45 failures in half an hour, but slowed all other work, and some of them were the load's.
- Two of the audit's plays assumed that nobody notices a restore. Senders now prove it, so posts wait for an admin and the status is degraded. Both expect that now, and a second reader found them as strict.
- A page's test unchecked a box that was not yet shown, which succeeds at once. It waits for the box now.
- Beside other builds on twelve cores, the lab's driver ran 1.2 s late, and `smoke` failed. The lab's tests now run ahead of the rest, with their limits unchanged.

## The record's check is not a stage

`regressions/record/check` ran ten times beside other work, and passed once. Two runs met [faults of its own](../../bugs/N1922-false-alarms-of-order.md). The rest showed three bugs of the product, N2480 to N2482. It passed its one run after their fixes, and can become a stage once it passes steadily.

## A full disk

CI failed on 27dcf270, whose code had just passed on the same machine. At least seven scripts ended with "the network needs attention", and two sends in a story exited with 1.

**Cause.** Developers' builds had left 26 GB free, and a fresh clone's run needed more. The story's transcript said "the local store failed: disk I/O error". The scripts kept no reason, but the status is Degraded
when a node has under 1 GB free. The run that passed had reused its builds, so it needed almost no room.

**Fix.** CI builds without Cargo's incremental data. Its `target` folder takes 17 GB, where one that had seen three builds took 29. Each stage's result now says how much disk is left.

**Not chosen.** Refusing to start below some limit: a run that reuses its builds needs far less than a fresh one.
