# A storm on one machine, in turn with 0.7.0

`1c112981` has about a hundred fixes that 0.7.0 (`6c44fb77`) lacks, some of them in the queues between nodes and at the guards' door. The two took turns three times, in release builds, on a quiet AMD EPYC machine of 32 cores. Each ran its own lab. Every run is here, in order.

```sh
bench/storm swarmpost-lab scenarios/storm-one-machine.toml DIR --corpus CORPUS --seed 9201   # then 9202 and 9203
```

| in seconds | 0.7.0 | `1c112981` |
|---|---|---|
| catch-up, median | 6.1, 5.4, 4.6 | 5.0, 5.4, 5.2 |
| catch-up, p99 | 11.5, 10.7, 9.3 | 10.0, 10.4, 9.8 |
| the last waker | 15.8, 12.8, 14.5 | 12.0, 12.8, 11.1 |
| saved to follower, at worst | 0.8, 0.6, 0.4 | 0.6, 0.5, 0.4 |
| a waker's send, p99 | 1.1, 1.3, 1.7 | 1.3, 1.5, 1.6 |
| failed fetches, % | 1.4, 1.4, 1.4 | 1.3, 1.4, 1.4 |
| the whole run, with its set-up and checks | 111, 108, 110 | 116, 114, 116 |

The catch-up's p99 is within 0.7.0's range, so this storm shows neither a cost nor a gain. No run broke a promise. The whole run is 5% longer, which was not traced.
The changes that made a storm of staff faster are in these figures too, so they could hide a cost of the fixes.
