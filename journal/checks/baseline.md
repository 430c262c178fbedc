# The baseline, and what changed since

The baseline is `e511f61` (tag `baseline`): the first commit at which the main job ran end to end and `smoke`, `peak` and
`homecoming-short` passed. The README and some journal entries came after it. It already had spare routes and the rate-based
congestion controller, so it is no strawman.

Since then the tails have shortened: the worst `edge` catch-up fell from 1.72 to 1.22 times its floor, and the p99 send wait by 12 to 17%.
That cost about 1% more attempts and 2 to 3% more bytes at peak. Median catch-ups hardly moved, and capacity shows no gain.

## Method
A virtual machine with 32 AMD EPYC cores, 125 GiB, ext4, Linux 6.18 and Rust 1.95 ran nothing else, though its host had other tenants.
Each commit was built with `cargo build --release -p swarmpost -p swarmpost-lab` and run three times, in turn, with no warm-up run.
Cells list every run, in order. "Better" means that all three later runs beat the baseline's best, and "worse" that the later median
is beyond the baseline's worst. Each scenario has one seed, so the ranges show the noise of timing, not of workloads.

## Scenarios: `e511f61` against `fb5e9ca`
Each commit's own lab ran both at once. The scenario files and the definitions of the figures are the same in both commits.
All twelve runs passed, with no violation and every send acknowledged.

```sh
target/release/swarmpost-lab run scenarios/homecoming-short.toml --out homecoming &
target/release/swarmpost-lab run scenarios/peak.toml --out peak; wait
```

### `homecoming-short`
`geo` is the class `one-day-geo` and `edge` is `six-hours-edge`. They have 40 and 60 workers, so their p99 is the worst worker.

| figure | baseline | later | |
|---|---|---|---|
| `geo` catch-up, × floor, median | 1.118, 1.123, 1.122 | 1.109, 1.105, 1.111 | better |
| `geo` catch-up, × floor, p99 | 1.230, 1.257, 1.257 | 1.199, 1.194, 1.218 | better |
| `geo` text, × floor, median | 1.540, 1.537, 1.537 | 1.611, 1.551, 1.591 | worse |
| `geo` text, × floor, p99 | 2.813, 3.193, 2.795 | 2.814, 2.474, 2.873 |  |
| `geo` catch-up, p99, s | 210.0, 207.3, 215.7 | 211.7, 206.7, 208.6 |  |
| `edge` catch-up, × floor, median | 1.141, 1.140, 1.140 | 1.145, 1.137, 1.138 |  |
| `edge` catch-up, × floor, p99 | 1.721, 1.749, 1.674 | 1.198, 1.217, 1.236 | better |
| `edge` text, × floor, median | 1.639, 1.624, 1.636 | 1.681, 1.615, 1.639 |  |
| `edge` text, × floor, p99 | 5.954, 4.386, 6.757 | 3.089, 3.009, 3.150 | better |
| `edge` catch-up, p99, s | 319.9, 321.1, 320.1 | 323.2, 322.3, 321.3 | worse |
| `overnight` catch-up, median, s | 1.614, 1.347, 1.387 | 1.744, 1.480, 1.562 |  |
| `overnight` catch-up, p99, s | 4.486, 4.137, 4.262 | 4.504, 3.867, 4.292 |  |
| attempts, all | 1.108, 1.105, 1.103 | 1.117, 1.112, 1.114 | worse |
| attempts, `edge` | 1.170, 1.215, 1.255 | 1.300, 1.255, 1.330 | worse |
| driver lateness, p99, s | 0.024, 0.030, 0.011 | 0.029, 0.015, 0.011 |  |

The worst `edge` catch-up in seconds did not improve, only the worst multiple of a floor.

### `peak`
Median send waits were the same in both: 0.44 s on `mobile`, 1.00 s on `geo` and 0.95 s on `edge`.

| figure | baseline | later | |
|---|---|---|---|
| `mobile` send wait, p99, s | 1.204, 1.208, 1.269 | 0.997, 0.996, 1.041 | better |
| `geo` send wait, p99, s | 2.539, 2.532, 2.545 | 2.226, 2.189, 2.454 | better |
| `edge` send wait, p99, s | 3.170, 3.094, 2.959 | 2.693, 2.542, 2.676 | better |
| `mobile` delivery wait, p99, s | 2.037, 1.959, 1.982 | 1.653, 1.776, 1.797 | better |
| the same from `mobile` senders | 1.094, 0.987, 1.100 | 0.884, 0.896, 0.894 | better |
| attempts, all | 1.087, 1.087, 1.085 | 1.095, 1.096, 1.097 | worse |
| attempts, `mobile` | 1.082, 1.078, 1.081 | 1.076, 1.081, 1.081 |  |
| attempts, `geo` | 1.082, 1.086, 1.087 | 1.107, 1.102, 1.105 | worse |
| attempts, `edge` | 1.119, 1.125, 1.100 | 1.147, 1.142, 1.143 | worse |
| `mobile` wire bytes for each byte | 2.878, 2.877, 2.904 | 2.944, 2.945, 2.950 | worse |
| `geo` wire bytes for each byte | 3.039, 3.047, 3.067 | 3.127, 3.129, 3.129 | worse |
| `edge` wire bytes for each byte | 3.152, 3.158, 3.148 | 3.265, 3.248, 3.257 | worse |
| bytes for an idle hour | 17071, 17085, 17263 | 17309, 17403, 17336 | worse |
| nodes' CPU, s | 271, 248, 271 | 276, 271, 278 | worse |
| driver lateness, p99, s | 0.003, 0.002, 0.006 | 0.003, 0.003, 0.005 |  |

## Capacity: `e511f61` against `caa5cc7`
The baseline's lab has a bug in its read-back, so the later lab drove both binaries. Every run passed.

```sh
LATER/target/release/swarmpost-lab capacity --bytes 2048 --seconds 5 --program target/release/swarmpost
LATER/target/release/swarmpost-lab capacity --bytes 11264 --seconds 5 --program target/release/swarmpost
```

| figure | baseline | later | |
|---|---|---|---|
| 2 KiB, sends a second | 24400, 13081, 17025 | 23839, 11870, 17174 |  |
| 2 KiB, CPU for each, µs | 308, 444, 350 | 306, 431, 346 |  |
| 2 KiB, p99 wait, ms | 193, 361, 272 | 198, 330, 286 |  |
| 2 KiB, peak memory, MB | 447, 360, 381 | 504, 393, 445 |  |
| 11 KiB, sends a second | 8578, 7830, 10526 | 8684, 10395, 10672 |  |
| 11 KiB, CPU for each, µs | 789, 810, 625 | 729, 586, 604 |  |
| 11 KiB, p99 wait, ms | 735, 579, 675 | 627, 629, 501 |  |
| 11 KiB, peak memory, MB | 996, 707, 891 | 810, 974, 931 |  |

Every later median lies inside the baseline's range, except CPU at 11 KiB, where the ranges overlap. No gain is claimed.
These runs were noisy: the virtual cores waited for the host's for 0.5, 55 and 0.1 s in the baseline's runs, and 39, 37 and 0.5 s in the later ones.

## The price of quicker followers: `6bfd6d8` against `716055e`
[Pulses](../decisions/link/followers.md) and [push-back](../decisions/relays/push-back.md) came between these. `peak` ran three times for each, in turn, on the same kind of machine. Cells give the range.

| figure | before | after |
|---|---|---|
| `mobile` send wait, p99, s | 0.986 to 1.012 | 0.992 to 1.019 |
| `geo` send wait, p99, s | 2.24 to 2.37 | 2.21 to 2.23 |
| `edge` send wait, p99, s | 2.52 to 2.59 | 2.57 to 2.60 |
| `mobile` delivery wait, p99, s | 1.71 to 1.78 | 1.69 to 1.80 |
| attempts | 1.096 to 1.097 | 1.096 to 1.097 |
| an idle hour, kB | 17.3 | 35.8 |
| nodes' CPU, s | 258 to 270 | 272 to 300 |

Waits did not move. Idle bytes doubled, as planned. CPU rose by 5 to 11%, but the lab's nodes changed allocator in between, so not all of that is the product's.

## `6bfd6d8` against `8eeada5`
Three runs of each, in turn, each with its own lab. The host was busy: the virtual cores waited 2, 8 and 53 s in the earlier commit's runs, and 14, 16 and 28 s in the later one's.

| figure | before | after | |
|---|---|---|---|
| 2 KiB, CPU for each, µs | 323, 283, 340 | 305, 292, 360 | |
| 11 KiB, CPU for each, µs | 779, 486, 640 | 619, 513, 585 | |
| 11 KiB, peak memory, MB | 1103, 1103, 918 | 733, 837, 774 | better |
| `hot-group`: catch-up, p99, s | 10.7, 11.3, 10.7 | 12.4, 13.2, 11.2 | worse |
| delivery of a post, p99, s | 6.1, 3.9, 7.0 | 10.5, 11.9, 8.4 | worse |
| send wait of those waking, p99, s | 9.0, 7.8, 7.4 | 9.0, 10.6, 9.3 | worse |
| send wait of those online, p99, s | 1.77, 1.77, 1.73 | 1.50, 1.59, 1.31 | better |
| nodes' peak memory, MB | 3086, 3255, 3272 | 3726, 3952, 3510 | worse |

The delivery figure looked like slower fan-out, and is not: it is one post, whose sender woke in the storm. So on a saturated machine, waiting has moved from those online to those who wake.
Push-back would do that, but so might the changes to the lab's own processes. The two were not told apart.
