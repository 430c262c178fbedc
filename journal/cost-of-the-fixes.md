# What the fixes since 0.3.0 cost

Release builds of 94dc89e and f7eec8b took turns on one machine with 32 AMD EPYC cores, three runs each. Three labs ran side by side, each in its own network namespace:
`churn` and then `smoke`; `peak` and then `stalls`; and `homecoming-short`. So each figure includes the others' load. Nothing was tuned.

All 24 runs of the four scenarios below kept every promise. `homecoming-short` has no result: it was cut off at 400 s, too soon for either commit.

| scenario | figure | 94dc89e | f7eec8b |
|---|---|---|---|
| `smoke` | nodes' CPU, s | 9.0 to 9.5 | 11.0 to 11.9 |
| | their peak memory, MB | 597 to 598 | 630 to 633 |
| | `field`'s send wait: median; p99, s | 0.33; 2.6 to 2.9 | 0.34; 2.8 to 3.5 |
| `churn` | CPU | 573 to 599 | 668 to 743 |
| | memory | 4,264 to 4,300 | 4,439 to 4,447 |
| | `online`'s send wait | 0.30 to 0.31; 1.0 to 2.1 | 0.30 to 0.31; 0.9 to 1.3 |
| | `away`'s catch-up | 2.8 to 3.3; 9.7 to 9.9 | 3.2 to 6.8; 9.7 to 10.3 |
| `peak` | CPU | 273 to 313 | 308 to 314 |
| | memory | 3,625 to 3,632 | 3,839 to 3,872 |
| | `geo`'s send wait | 1.00 to 1.01; 2.2 to 3.3 | 0.99 to 1.00; 2.3 to 2.6 |
| `stalls` | CPU | 151 to 157 | 181 to 245 |
| | memory | 1,385 to 1,386 | 1,458 to 1,462 |
| | `office`'s send wait | 0.28; 3.7 to 4.1 | 0.28 to 0.29; 4.1 to 4.2 |

Nodes take about a fifth more CPU, except in `peak`, where the ranges overlap, and 3 to 6% more memory. The cause was not profiled.

These runs came before [N540's probe](bug-N540-lying-middle-delivers-refused.md), which adds a round trip to a lone send.

## With the later fixes

94dc89e and 0f6594e then took turns at `smoke` alone, on the same kind of machine, three runs each. All six kept every promise.

| | 94dc89e | 0f6594e |
|---|---|---|
| nodes' CPU, s | 8.6 to 9.1 | 11.6 to 12.1 |
| their peak memory, MB | 597 to 598 | 636 to 639 |

That is a third more CPU and 7% more memory. Waits were not noted, so the probe's cost is not measured.

The other four scenarios were tried at 332a8d7 on a machine that other tests were using, which was a mistake. `peak` and `stalls` broke no promise, but failed since the driver ran late.
`churn` and `homecoming-short` could not store their backlogs, and neither could `homecoming-short` at 94dc89e. So none of the four gave figures.
