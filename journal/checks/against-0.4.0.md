# Catch-ups and sends on real processes, in turn with 0.4.0

The catch-up was tuned in rehearsals, where CPU takes no time. This checks which gains hold on real processes.

Release builds of `b3769c5` and `2ddf4f40` ran in turn on 32 cores of an AMD EPYC machine, with seeds 1, 2 and 3. The second is the pacing of `0a72f753` on top of `bb685967`,
so it lacks the later changes to large groups, the guards' pings and link-time optimisation. `peak` ran whole. `homecoming-text` was cut to 110 s. `homecoming-real` was cut to 170 s, and its crowd from 3,400 to 1,100.

## What was wrong with the method

To save time, the three scenarios ran side by side, with their wakings 30 s or more apart. That was not enough. The lab said that its workers waited for a core in every homecoming.
It called five of the twelve invalid, since its driver ran over 0.5 s late: all three of 0.4.0's `homecoming-real`, the new code's third, and the new code's second `homecoming-text`.
The host also withheld cores during 0.4.0's third run and the new code's second and third. So `homecoming-real`'s ratios flatter the new code, and any ratio between 0.8 and 1.25 may be noise unless its runs agree closely.

All six runs of `peak` were valid, with no worker starved. No run of any scenario broke a promise.

## Figures

Seconds at p99, unless a row says otherwise. The ratio is of the middle runs.

| | 0.4.0 | new | ratio |
|---|---|---|---|
| *`homecoming-real`, `geo`* | | | |
| newest 50 | 4.51, 4.52, 5.54 | 4.17, 5.22, 5.12 | 1.13 |
| overview | 51.8, 34, 42.1 | 31.2, 28.6, 27.4 | 0.68 |
| legible |  | 63.9, 93.4, 82 |  |
| everything | 177, 166, 208 | 169, 164, 174 | 0.96 |
| live wait | 2.61, 2.75, 5.32 | 1.31, 2.3, 2.96 | 0.84 |
| a send meanwhile | 13.2, 10.5, 13.4 | 4.02, 4.45, 5.86 | 0.34 |
| *`homecoming-real`, `edge`* | | | |
| newest 50 | 7.53, 8.3, 7.64 | 6.29, 7.33, 6.07 | 0.82 |
| overview | 38.5, 24.4, 26.4 | 32, 28.1, 32.6 | 1.21 |
| legible |  | 53.2, 91.8, 57.3 |  |
| everything | 128, 127, 129 | 148, 148, 147 | 1.16 |
| live wait | 4, 5.16, 2.09 | 2.89, 4.44, 2.25 | 0.72 |
| a send meanwhile | 6.12, 5.16, 6.82 | 5.25, 4.45, 2.89 | 0.73 |
| *`homecoming-text`, `geo`* | | | |
| newest 50 | 6.51, 5.6, 4.79 | 5.58, 6.11, 5.91 | 1.06 |
| everything | 35.1, 36.9, 38.2 | 41.2, 54.5, 35.5 | 1.12 |
| live wait | 4.85, 4.03, 7.03 | 5.27, 11.9, 4.58 | 1.09 |
| a send meanwhile | 7.73, 6.94, 7.11 | 4.61, 8.07, 4.08 | 0.65 |
| *`homecoming-text`, `edge`* | | | |
| newest 50 | 7.24, 8.17, 9.96 | 5.64, 5.79, 7.03 | 0.71 |
| everything | 53.2, 52.8, 54 | 55.2, 65, 51.9 | 1.04 |
| live wait | 4.14, 5.78, 7.18 | 4.26, 11.2, 4.4 | 0.76 |
| a send meanwhile | 5.95, 6.11, 5.95 | 4.08, 5.37, 4.87 | 0.82 |
| *`homecoming-text`, crowded cell* | | | |
| newest 50 | 27.1, 25, 28.4 | 20.6, 26.3, 17.8 | 0.76 |
| everything | 81.6, 80.6, 81.4 | 82.9, 78.9, 80 | 0.98 |
| a send meanwhile | 12.8, 14.9, 13 | 7.29, 8.31, 6.67 | 0.56 |
| *`peak`* | | | |
| a send on `geo`, median | 1.83, 1.79, 1.88 | 0.98, 0.96, 1 | 0.54 |
| a send on `geo` | 3.16, 3.22, 3.23 | 2.27, 2.2, 2.2 | 0.68 |
| a send on `edge`, median | 1.71, 1.68, 1.77 | 0.94, 0.92, 0.96 | 0.55 |
| a send on `edge` | 3.36, 3.11, 3.15 | 2.51, 2.06, 2.16 | 0.69 |
| a send on `mobile`, median | 0.73, 0.68, 0.79 | 0.42, 0.41, 0.45 | 0.58 |
| a send on `mobile` | 1.47, 1.38, 1.49 | 1.08, 1.01, 1.04 | 0.71 |
| attempts for each send | 1.129, 1.130, 1.132 | 1.089, 1.086, 1.083 | 0.96 |

## What follows

- Sends gain as rehearsed: the median is 0.54 to 0.58 of 0.4.0's, and the p99 about 0.7.
- [Sketches](../decisions/link/sketches.md) cost as rehearsed. Photos are legible in about half the time that 0.4.0 needs to show them, and everything on `edge` takes 16% longer in every run.
- The newest 50 come about a quarter sooner on `edge` and the cell. On `geo` there is no gain, though rehearsals show 5.4 falling to 3.6 s. The lab's own waits may hide it; that was not traced.
- A backlog of text takes as long as before.
- Most real p99s are above the rehearsed ones. Run each scenario alone before trusting either to within a tenth.
