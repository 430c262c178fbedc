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
