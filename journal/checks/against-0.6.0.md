# A storm and a saturated swarm, in turn with 0.6.0

Guards' beats and members' reads changed after these figures were last taken, so they were taken again. `a68ee058` and 0.6.0 (`492bff48`) took turns three times, in release builds, on a quiet AMD EPYC machine of 32 cores.
The lab of 0.6.0 had [its patch](../experiments/storm-lab-for-0.6.0.patch). Each turn was one storm and then three loads. Every run is here, in order.

```sh
bench/storm swarmpost-lab scenarios/storm-one-machine.toml DIR --corpus CORPUS --seed 9101   # then 9102 and 9103
swarmpost-lab capacity --bytes 2048 --seconds 4   # then --bytes 11264, and --polls
```

For 0.6.0, `bench/storm` ran without its fields `turn_wait` and `unlike`.

## The storm

| `storm-one-machine`, in seconds | 0.6.0 | `a68ee058` | `7e742449`, [earlier](../decisions/relays/beats.md#the-result) |
|---|---|---|---|
| catch-up, median | 20.2, 21.3, 22.3 | 5.2, 6.0, 5.3 | 4.7, 4.7, 4.4 |
| catch-up, p99 | 26.3, 27.8, 29.3 | **10.5, 11.9, 10.1** | 9.7, 9.5, 9.0 |
| the last waker | 35.6, 34.0, 37.2 | 11.7, 13.2, 12.5 | 11.2, 10.9, 14.1 |
| failed fetches, % | 19.9, 19.3, 22.7 | 1.4, 1.5, 1.3 | 1.6, 1.5, 1.6 |
| saved to follower, p99 | 4.0, 3.9, 5.5 | 0.2, 0.2, 0.3 | |
| saved to follower, at worst | 12.7, 14.5, 15.6 | 0.5, 0.5, 0.5 | 0.4, 0.4, 0.4 |
| a waker's send, p99 | 2.7, 2.7, 2.9 | 1.3, 1.4, 1.5 | |
| a waker's packets down | 125, 131, 132 | 64, 68, 67 | 64 |
| a waker's packets up | 146, 157, 158 | 35, 38, 37 | 38 |
| violations | 10, 15, 15 | 0, 0, 0 | |

**All three targets are met in every run.** The p99 is 0.40, 0.43 and 0.34 of its pair's, against a half. The read guards are still never idle.

The p99 is a second longer than earlier, but 0.6.0's also rose, from 26.2 to 27.8 s. The ratio of the medians was 0.36 and is 0.38. The seeds and the machine were not the same, so these runs show neither a loss nor a gain from the later changes.

The violations of 0.6.0 are all of the promise `ordered`, under which the checker counts the five seconds. Their texts were not kept.
In the third run of 0.6.0 the lab called the class `online` starved, so that run does not count by the scenario's own rule. Without it the ratio is 0.39.

## A saturated swarm

No request failed in any run. The µs are all nodes' CPU for one request.

| | 0.6.0 | `a68ee058` | ratio of the medians | [earlier](../decisions/storage/saturation.md#against-060) |
|---|---|---|---|---|
| a 2 KiB send, µs | 309, 272, 287 | 293, 321, 296 | **1.03** | 0.82 |
| of which members | 190, 171, 177 | 184, 198, 185 | | |
| those sends a second | 23,979; 27,071; 25,848 | 24,632; 21,687; 24,188 | 0.94 | 1.18 |
| their p99, ms | 168, 139, 138 | 136, 256, 139 | | |
| an 11 KiB send, µs | 554, 471, 631 | 562, 556, 488 | **1.00** | 0.84 |
| of which members | 363, 307, 409 | 370, 370, 321 | | |
| those sends a second | 13,838; 16,124; 11,743 | 13,383; 12,479; 15,362 | 0.97 | |
| their p99, ms | 293, 270, 418 | 444, 369, 238 | | |
| a poll, µs | 212, 197, 194 | 194, 190, 194 | **0.98** | 0.94 |
| of which members | 113, 104, 103 | 107, 104, 108 | | |
| polls a second | 33,821; 34,235; 36,005 | 35,574; 35,949; 35,907 | 1.05 | |
| their p99, ms | 94, 111, 99 | 93, 103, 91 | | |

**The earlier gains did not repeat.** A saturated swarm cannot be told from 0.6.0's, and the cause was not traced.

Both sides moved. For a 2 KiB send, 0.6.0 took 337 µs then and 287 now, and the new side 278 and 296. The earlier build also had the roomier heap, which was later taken out.
So the gain may have been the machine's drift, or it may have been lost since. To tell which, time that build in turn with this one, for longer than 4 s. NATS was not run again.

## Not measured

There was no time for `shared-disk`. So the calm p99 while ten members scrub [is still not measured](../decisions/storage/shared-disks.md#the-table-of-targets) with leaders spread and the present scrub.
