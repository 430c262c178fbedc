# What the fixes since 0.5.0 cost plain mail

`8c4c67ed` and `baff45b0` took turns on an idle machine with 32 cores, three runs each, of `swarmpost-lab run scenarios/rolling-restart.toml`. Each figure is the median in milliseconds, with the range.

| | 0.5.0 | With the fixes |
|---|---|---|
| Send from an office, p50 | 48 (47 to 50) | 50 (48 to 50) |
| The same, p99 | 668 (618 to 729) | 685 (614 to 730) |
| Delivery to an office, p99 | 949 (947 to 960) | 990 (956 to 991) |
| Send from the field, p50 | 178 (178 to 181) | 180 (179 to 181) |
| The same, p99 | 1,004 (1,002 to 1,108) | 1,221 (1,031 to 1,400) |
| Delivery to the field, p99 | 1,144 (1,087 to 1,219) | 1,200 (1,094 to 1,228) |
| CPU for each send | 5.15 (4.82 to 5.71) | 5.48 (5.22 to 5.61) |

No run had a violation. All ranges overlap, so three runs prove no cost. The field's p99 for sends is 22% higher, and is the one to measure again.

The scenario does not measure an admin's extra round trip, or the wait for locks after a loss. Their entries state those costs.

## Again, at `07451dcd`

Release builds of `8c4c67ed` and `07451dcd` took turns in the same way on 32 AMD EPYC cores, three runs each, with no warm-up run.

| | 0.5.0 | With the fixes |
|---|---|---|
| Send from an office, p50 | 48 (48 to 48) | 50 (49 to 50) |
| The same, p99 | 652 (562 to 712) | 637 (610 to 697) |
| Delivery to an office, p99 | 987 (933 to 997) | 956 (940 to 967) |
| Send from the field, p50 | 179 (178 to 180) | 181 (179 to 181) |
| The same, p99 | 984 (925 to 1,455) | 1,015 (957 to 1,420) |
| Delivery to the field, p99 | 1,087 (1,071 to 1,212) | 1,172 (1,147 to 1,208) |
| CPU for each send | 5.20 (5.16 to 5.25) | 5.66 (5.32 to 5.71) |

No run had a violation. The ranges of every p99 in the table overlap. The 22% in the field's sends did not come back: the gap is 3%, though ranges this wide could hide a larger one.

In two rows the ranges do not overlap. An office's median send takes 2 ms longer, and the nodes use 9% more CPU for each send: 8, 11 and 2% in the three pairs. Most of that is on storage nodes. In CPU seconds for a run:

| | 0.5.0 | With the fixes |
|---|---|---|
| Storage nodes | 74.2 (73.8 to 75.2) | 81.4 (76.5 to 82.0) |
| Relays | 25.1 (24.7 to 25.2) | 26.4 (24.9 to 26.6) |
| Directory nodes | 3.6 (3.5 to 3.6) | 4.2 (4.0 to 4.4) |

Both measurements lean the same way, so a cost in CPU is likely. Its size is unsure, since 0.5.0 alone ranged from 4.82 to 5.71 ms the first time. The runs do not show which change costs it, or what it takes from peak throughput, because the load is fixed at 330 sends a second.

## At `8d5c632a`

Release builds of `8c4c67ed` and `8d5c632a` took turns in the same way on 32 AMD EPYC cores, three runs each, with no warm-up run.

| | 0.5.0 | With the fixes |
|---|---|---|
| Send from an office, p50 | 49 (49 to 49) | 51 (50 to 51) |
| The same, p99 | 687 (658 to 722) | 739 (607 to 812) |
| Delivery to an office, p99 | 982 (945 to 1,037) | 1,033 (929 to 1,041) |
| Send from the field, p50 | 180 (179 to 180) | 181 (180 to 181) |
| The same, p99 | 980 (979 to 1,096) | 894 (769 to 1,205) |
| Delivery to the field, p99 | 1,140 (1,124 to 1,147) | 1,127 (1,064 to 1,258) |
| CPU for each send | 5.48 (5.37 to 5.53) | 5.77 (5.58 to 5.89) |

No run had a violation.

As at `07451dcd`, the ranges are apart in two rows: an office's median send takes 2 ms longer, and the nodes use more CPU for each send, this time 5% (7, 1 and 7% in the three pairs). The ranges of every p99 overlap, though three runs with ranges this wide could hide a cost. The runs do not show which change costs the CPU, or what it takes from peak throughput, because the load is fixed at 330 sends a second.
