# The figures of earlier releases

These were the manual's two pages on performance, until [one table](../../docs/performance.md) replaced them. They mix releases 0.1.0 to 0.3.0 with early work on 0.5.0, so "now" and "today" mean the day of each figure.

## Performance

Catch-up, send waits, CPU and the whole fleet. [Storage performance](#storage-performance) has deep stores, idle nodes, copies and bytes on a
link, and [the baseline](baseline.md) has paired runs against the first working commit. [Histories](../../docs/testing/histories.md) defines each figure.
Misses are in bold.

All are release builds, and one run unless a range is given. "One machine" is a virtual machine with 32 cores, 125 GB and one disk; they are AMD EPYC cores unless Xeon is named. Runs on
several machines used small virtual machines joined by tunnels. The tunnels take their share of each machine's cores, and processors differ by up to
a factor of two. Workers' links and the round trips between hosts are emulated throughout.

```sh
cargo build --release -p swarmpost -p swarmpost-lab
target/release/swarmpost-lab run scenarios/NAME.toml --out DIR
```

In the tables for catching up, sending and storms, 0.2.0 is commit `cc96e2a`, which has today's lab, and 0.3.0 is `35d0523` for `homecoming-real` and `homecoming-text`, and `940bb5b`, whose clients spent more on unpacking text, for the rest. Each scenario ran with its faults, on machines of 8 cores, with one more of 4 for the
checker and the directory. Every run that is counted passed every check. The two releases did not take turns on the same machines.

| scenario | machines for nodes | for workers | runs of 0.2.0 | of 0.3.0 |
|---|---|---|---|---|
| `homecoming-real` | 3 | 4 | 2 | 3 |
| `homecoming`, `homecoming-exact` | 3 | 4 | 1; none | 1 |
| `homecoming-text`, `homecoming-small` | 2 | 2 | 2; 3 | 3 |
| `homecoming-fast`, `homecoming-crowd` | 2 | 3 | 2; 3 | 3 |
| `rough-links`, `cold-disks-full` | 1 | 2 | 1 | 1 |
| `peak`, `stalls` | 1 | 1 | 2 | 3; 1 |
| `hot-group` | 6 | 8 | 2 | 3 |
| `hot-group-starved` | 1 | 8 | none passed | 1 |

Waits are in seconds. A cell gives the median, and then the range of the runs' p99s; in a class of under 100 that is its worst worker. A limit is what the link allows the median worker, with no fault.
Targets are for the p99. A dagger marks a class whose [waits were partly the lab's](../../docs/testing/lab.md) in some run: for one second, its steps waited 25 to 100 ms for a core. An empty cell has not been measured with this lab.

### Catching up

`homecoming-real`, `homecoming-text` and `rough-links` have real texts, reports and photos from `--corpus DIR`. The others have random bodies, which nothing can pack.
The floor counts the bytes that senders gave. Photos are [scaled](../decisions/link/photos.md), which is why `homecoming-real` beats it.

| scenario | class | figure | limit | 0.2.0 | 0.3.0 | target |
|---|---|---|---|---|---|---|
| `homecoming-real` | `geo` | the newest 50 | 2.0 | 4.3 / **8.4 to 9.6** † | 2.6 / **3.5 to 5.3** † | 3.5 |
| | | all text and previews | 20.3 | 25 / **32 to 33** † | 22 / **26 to 30** † | 25 |
| | | everything | 131 | 136 / 158 to 159 † | 126 / 134 to 152 † | |
| | | everything, times the floor | | 0.34 / 0.37 † | 0.32 / 0.33 to 0.34 † | 0.45 |
| | | live wait | 0.3 | 0.69 / **0.97 to 5.3** † | 0.49 / **0.57 to 2.8** † | 2.5 |
| | | a send meanwhile | 1.0 | 1.42 / **4.0 to 4.2** † | 1.21 / **3.4 to 3.5** † | 2.5 |
| | `edge` | the newest 50 | 3.3 | 9.9 / **24 to 28** | 5.3 / **6.9 to 8.7** | 7 |
| | | all text and previews | 15.2 | 20 / 29 to 37 | 17.4 / 25 to 30 | |
| | | everything | 92 | 99 / 127 to 141 | 91 / 119 to 131 | |
| | | live wait | 0.3 | 0.73 / **8.3 to 8.7** | 0.50 / **3.1 to 4.1** | 4 |
| | | a send meanwhile | 1.0 | 1.44 / **6.5 to 7.2** | 1.18 / **3.7 to 5.2** | 4 |
| `homecoming-text` | `geo` | the newest 50 | 2.0 | 3.5 / **8.4 to 8.8** † | 2.3 / 4.3 to 4.5 † | 5 |
| | | everything | 20 | 26 / **40** † | 22 / 29 to 31 † | 32 |
| | | live wait | 0.35 | 0.88 / **12.3 to 13.0** † | 0.55 / 3.3 to 3.6 † | 6 |
| | `edge` | the newest 50 | 3.3 | 10.8 / **19.9 to 33** † | 4.1 / 7.5 to 8.9 | 9 |
| | | everything | 40 | 49 / **65 to 66** † | 44 / 49 to 51 | 56 |
| | | live wait | 0.3 | 0.85 / **12.6 to 14.6** † | 0.54 / 4.6 to 5.2 | 8 |
| | | a send meanwhile | 0.9 | 1.40 / **7.3 to 9.1** † | 1.26 / **3.7 to 5.0** | 4.5 |
| | `crowded-cell` | the newest 50 | 5.6 | 28 / **47** | 9.9 / **25 to 28** | 18 |
| | | everything | 48 | 69 / **94 to 99** | 58 / **81 to 87** | 76 |
| | | a send meanwhile | 1.3 | 2.3 / **29 to 33** | 2.0 / **8.3 to 12.8** | 10 |
| `homecoming-small` | `edge` | a send meanwhile | 0.9 | 1.43 / **7.2 to 7.4** | 1.24 / **3.9 to 5.2** | 5 |
| | `crowded-cell` | a send meanwhile | 1.3 | 2.2 / **19.4 to 28** | 2.1 / 8.8 to 10.0 | 12 |
| `homecoming-crowd` | `geo` | everything, times the floor | | 1.38 / **1.61 to 1.67** † | 1.42 / **1.40 to 2.05** † | 1.4 |
| | `edge` | everything, times the floor | | 1.47 / **1.83 to 2.00** | 1.40 / **1.73 to 1.92** † | 1.7 |
| `homecoming-fast` | `low-orbit` | everything, times the floor | 1.15 | 2.70 / **3.00 to 3.59** † | 1.78 / **1.43 to 4.04** † | 1.4 |
| | `town` | everything, times the floor | 1.15 | 1.13 / **1.13 to 1.42** | 1.18 / **1.24 to 1.43** | 1.25 |
| `homecoming` | `geo` | everything, times the floor | 1.07 | 1.12 / **1.15** | 1.10 / **1.13** | 1.12 |
| | `edge` | everything, times the floor | 1.1 | 1.17 / **1.30** | 1.13 / 1.19 | 1.2 |
| `rough-links` | `flapping` | the newest 50 | | 8.7 / 32 | 4.5 / 26 † | |
| | | everything | | 47 / 72 | 43 / 70 † | |
| | `throttled` | the newest 50 | | 3.9 / 21 | 3.3 / 13.2 † | |
| | | everything | | 27 / 91 | 30 / 73 † | |
| | `awful` | everything | | 25 / 53 | 16.4 / 38 | |
| | `tunnel` | everything | | 2.2 / 6.6 | 1.9 / 6.4 | |
| `cold-disks-full` | `mobile` | the newest 50 | | 0.91 / 1.6 | 0.93 / 2.1 | |
| | | everything, times the floor | | 1.09 / 1.12 | 1.09 / 1.12 | |

With every byte kept, in `homecoming-exact`, everything takes 0.73 / 0.76 times the floor on `geo`, and 0.76 / 0.83 on `edge`.
A dead guard stops mail for [about 2.7 s](../decisions/link/knocks-and-budget.md) on `geo`, against a limit of 1.5, and that is much of each p99.

Today's figures are only [rehearsed](../../docs/testing/simulator.md), with each scenario's faults and 25 workers a seed: `--seeds 20..28` for `homecoming-text`, and three or four seeds for the rest.
A cell has the limit, the median and p99, and the target. Urgent mail's limit is the newest 50's and one more request. [The journal](../decisions/link/live-mail-and-tails.md) has the traces of the tails.

| scenario | figure | `geo` | `edge` | `crowded-cell` |
|---|---|---|---|---|
| `homecoming-text` | the newest 50 | 2.0; 2.2 / **3.7**; 3 | 3.3; 4.1 / **7.9**; 6 | 5.6; 7.0 / **19**; 16 |
| | everything | 20; 20 / 26; 28.5 | 40; 45 / **55**; 54 | 51; 61 / **92**; 78 |
| | live wait | 0.3; 0.6 / 3.1; 4 | 0.3; 0.7 / 4.9; 5 | |
| | a send meanwhile | 1.0; 2.0 / **4.3**; 3.5 | 0.9; 2.2 / **6.1**; 4 | 1.3; 3.5 / **12.2**; 8 |
| `homecoming-urgent` | an urgent text | 2.9; 5.7 / **9.2**; 8 | 4.1; 8.2 / 11.9; 14 | 6.8; 6.0 / 33; 33 |
| | all urgent mail, in groups too | 7.2 / 10 | 11 / 15 | 26 / 46 |
| `homecoming-real` | the newest 50 | 2.0; 2.3 / 2.7; 3.3 | 3.3; 4.4 / 5.6; 6.5 | |
| | all text and previews | 21; 23 / **30**; 27 | 15; 19 / **25.1**; 25 | |
| | every photo [legible](../../docs/reference/packing.md) | 52; 53 / 59; 80 | 34; 40 / 50; 70 | |
| | everything | 132; 133 / 142; 150 | 83; 87 / **122.3**; 122 | |
| | live wait | 0.3; 0.6 / **3.0**; 2.7 | 0.3; 0.7 / **4.6**; 2.5 | |

### Sending

In `peak`, 2% of hops fail and leaders are killed. In `stalls`, members are paused, cut off or slow.

| scenario | class | figure | limit | 0.2.0 | 0.3.0 | target |
|---|---|---|---|---|---|---|
| `peak` | `mobile` | send wait | 0.38 | 0.42 / **0.96 to 1.02** | 0.44 / **0.97 to 1.02** | 0.9 |
| | | link bytes for each byte of mail | | 4.0 to 4.1 | 3.6 | |
| | `geo` | send wait | 0.91 | 0.97 / **2.1 to 2.2** | 1.00 / **2.1 to 2.2** | 1.75 |
| | | link bytes for each byte of mail | | 5.2 to 5.5 | 5.1 to 5.5 | |
| | `edge` | send wait | | 0.93 / 2.1 to 2.2 | 0.96 / 2.1 to 2.2 | |
| | | link bytes for each byte of mail | | 5.6 to 6.1 | 5.3 to 5.8 | |
| | | attempts for each send | | 1.08 | 1.08 | 1.1 |
| `stalls` | `lan` | send wait | 2.5 | 0.29 / **4.3 to 4.4** | 0.29 / **3.7** | 3 |
| | | its worst | | **12.2 to 12.5** | **8.4** | 8 |
| `rough-links` | `flapping` | send wait | | 0.98 / 18.4 | 0.95 / 18.1 † | |
| | `awful` | send wait | | 2.2 / 29 | 2.2 / 14.2 | |
| `cold-disks-full` | `mobile` | send wait | | 0.33 / 0.48 | 0.33 / 0.51 | |

A worker keeps two links, one to read and one to send, and sends [second copies](../../docs/reference/retries.md) of some small packets. Both cost bytes.

### On the device

Dev profile, on a busy 32-core Xeon, with a local network. Each command starts its own owner.

| | |
|---|---|
| `send --json-lines --timeout 0` queues 20,000 short texts, each with an `id` | 4.0 s |
| `fetch --json` prints them, once they are stored | 1.7 s |
| With a million messages: `status`, `history`, `outbox`, `contact list`, `send --timeout 0` | 14 to 18 ms |
| With a million messages: `sync`, `send --wait` | 27 and 36 ms |

The last two rows are medians of five, on a store in tmpfs that `cargo run --example grown_store` had filled with one conversation.

### An idle hour

An hour online with push and no mail, once both links are open, IP headers included. The target is 40 kB. Most of it is the guard's pulses, which let a follower
[notice a dead hop](../../docs/reference/retries.md) in seconds. The QUIC figures are from the real transport on a simulated clock: `cargo test -p swarmpost-net pulses -- --nocapture`.

| `mobile` | `geo` | `edge` | `awful` | over TCP, from `idle-hour` at 0.1.0 |
|---|---|---|---|---|
| 35 kB | 36 kB | 38 kB | **48 kB** | **133 kB** |

Going online costs a handshake of about 10 kB for each link, or 19 kB where it is [sent twice](../../docs/reference/retries.md). An idle `fetch --follow` wakes about 1.4 times a second.

### Storms

In `hot-group`, 16,000 of one group's 20,000 readers wake in the same second, and its leader is killed 5 s later. `hot-group-starved` has all storage on one core. In `homecoming-crowd`, 5,000 wake at once.

| scenario | class | figure | limit | 0.2.0 | 0.3.0 | target |
|---|---|---|---|---|---|---|
| `hot-group` | `waking` | everything | 1 | 9.2 / **15.0 to 17.8** † | 11.5 / **13.9 to 19.9** † | 4 |
| | `online` | a post's delivery | 0.4 | 0.54 / 1.21 to 1.8 | 0.57 / **3.0 to 5.7** † | 2 |
| `hot-group-starved` | `waking` | everything | | | 35 / **62** † | 25 |
| | `online` | a post's delivery | | | 1.24 / **14.4** | 5 |
| | | send wait | | | 0.60 / **4.5** | 3 |
| | | failed fetches, % | 3 | | **6.8** | 5 |
| `homecoming-crowd` | | nodes' peak memory, GB | | 6.1 | 6.0 to 6.3 | |

With storage on one core 0.2.0 collapses, and 0.3.0 is slow but recovers. In `hot-group`, posts reach those who are online **later than at 0.2.0**: guards now
[let the crowd in faster](../decisions/relays/guard-lanes.md#the-crowd-moved-inside) than the machines carry it.

In the first 30 s of `storm-and-churn`, without its faults, 1,600 wakers have everything in 3.7 s at p99. That is **0.96** of 0.4.0's wait, against a target of 0.6 (`a68302f6`; medians of three runs in turn, on 32 quiet cores).

### Work for each core

CPU of all nodes, over 0.2.0's, from `swarmpost-lab storm`, `capacity` and the lab. The first three rows are medians of three runs that took turns; the others are of one to three, on machines that drifted by a quarter.
The journal has the profiles of [guards](../decisions/relays/guard-lanes.md), [members](../decisions/storage/starved-members.md) and [sends](../decisions/storage/frames-between-members.md).

| | floor | 0.3.0 | target |
|---|---|---|---|
| a waking worker, in a storm | 0.1 | **0.63** | 0.4 |
| a push to one subscriber | 0.07 | **0.95** | 0.45 |
| a byte of catch-up: guard; middle; member | | **0.65; 0.9; 0.9** | 0.29; 0.38; 0.30 |
| a send at the fleet's rate | 0.15 | **0.86 to 1.0** | 0.45 |

`swarmpost-lab versus-nats PATH_TO_NATS_SERVER` and `capacity --polls` at `8ae93085`, on one quiet EPYC machine: a swarm of five and its relays on 8 cores, with fsync
and real onions. CPU is that of all nodes, for each request. Each figure is the median of three runs of 5 s, in turn with 0.4.0, whose range of CPU for sends overlaps today's.
NATS JetStream 2.15.1 has five replicas and `sync_interval: always`, and ran in turn on the same cores. The Session storage server, which does not fsync, was measured in an earlier study on Xeon cores.

| | floor, µs | CPU, µs | over 0.4.0's (target) | a second | NATS, µs | times NATS's rate (target) | Session, µs |
|---|---|---|---|---|---|---|---|
| 2 KiB send | 85 | 317 | **0.91** (0.55) | 23,400 | 184 | **1.03** (1.3) | 2,294 |
| 11 KiB send | 146 | 555 | **0.91** (0.6) | 13,200 | 537 | 2.08 (2) | 2,922 |
| empty poll | 103 | 196 | **0.83** (0.65) | 35,400 | | | 795 |

At 11 KiB the largest costs are the kernel's finding pages for the logs, and the onions' cryptography. At a low rate nothing is batched, so each send pays for five fsyncs and for waking a thread at every hop: 1.7 to 2.7 ms at 1,000 a second, at 0.1.0.

In `surge guards`, each guard has a tenth of a core and is offered three times its peak. In three runs, **75 to 81%** of requests were answered or told to wait within a second (target 99),
it kept **0.36 to 0.39** of its peak (0.9), and it was normal **3.2 to over 5.6 s** afterwards (3). [Starved middles](../decisions/relays/overload.md) meet those targets.
Members with 5% of a core keep 1.05 of their peak of polls, and **0.70 to 0.94** of sends, against a target of 0.9 (`swarmpost-lab surge members --percent 5`, on a busy machine).

### The fleet

`fleet-real`, as [the lab](../../docs/testing/lab.md) spreads it: 2,000 nodes on 25 machines of eight cores, 60,000 workers on 40 more, and one for the directory and the checker.
The build was `32b2f759` with one-trip sends and `19846bee`, and with LTO, which the release profile lacks. Two hosts lose power, 30 nodes join and 30 leave.

Every check passed. All 960,799 sends were acknowledged, 3,200 a second, with the driver 0.1 s late at p99. No swarm that was sent mail went more than 1.3 s without an acknowledgment.

| | floor | median | p99 | target |
|---|---|---|---|---|
| catch-up of 39,800 waking at once on `mobile`, s | 1 | 8.9 | **17.0** | 8 |
| 200 with three days on `geo`: newest 50, s | | 5.4 | **12.7** | 6 |
| their overview; everything, s | 24 for text | 28; 129 | **36; 152** | 30; 150 |
| send wait on `mobile`; `geo`, s | | 0.46; 1.0 | 1.2; 2.3 | 1.8 on `mobile` |
| its median in the join; the leave, over the calm one | 1 | 1.0; 1.04 | | 1.1 |

Sends took 1.094 attempts (target 1.10), and 4.4% of fetches failed (5%). Nodes spent **17 ms** of CPU for each send (14), and peaked at **52 MB** each (50), of which about 20 are the program's shared pages.
The wakers' waits are partly the lab's, and their tail is the group of 20,000. [The journal](../decisions/testing/whole-fleet.md) traces each miss.

`fleet-ramp` raises the rate of small messages. It ran at commit `7a8e327`, with each host on a machine of its own and one core for a storage host. At 30,000 a second the fleet keeps up, with a median wait of 0.45 s.
The p99 was 2.0 s for the first ten seconds at that rate. It was 26 s for the next ten, whose stragglers met the higher steps. Acknowledgments peaked at 55,000 a second, with 60,000
scheduled. There the storage machine that was sampled had no idle time, with half of it in the kernel, and the driver ran 3 s late, so that run counts as invalid.
All 2.0 million sends were saved, and no promise was broken.

![Send waits through `fleet` at 0.1.0, and acknowledgments as the rate is raised](earlier-figures.png)

#### From 20 nodes to 2,000

At 0.1.0, `fleet-hundredth`, `fleet-tenth` and `fleet` carry the same load for each node. Their cost includes polls, pushes, catch-ups and the lab's wrappers, at rates so low for each
node that waking up outweighs the work. Only `fleet` has faults, and the smaller two ran on other machines, before guards sent pulses. Background traffic is from `fleet-idle`.

| nodes | 20 | 200 | 2,000 |
|---|---|---|---|
| CPU of all nodes for each send | 12.3 ms | 12.8 ms | 11.6 ms |
| bytes between nodes for each send | 113 kB | 125 kB | 128 kB |
| mean peak memory of a node | 32 MB | 32 MB | 49 MB |
| background traffic for each swarm, reports to the directory included | 4.6 kB/s | 4.8 kB/s | 4.9 kB/s |

What grows with the fleet is links and the map. At 2,000 nodes a middle holds nearly 2,000 links, at 11 kB each. A guard or a storage node holds one for each middle, and a few dozen more at most. The directory's leader took about a tenth of a core and 60 MB.
[The map](../../docs/protocol/map.md) and [the planner](../../docs/operator/placement.md) have their own figures.

#### Beyond that

This part is reasoning. The links give way first: their number is the square of the fleet over ten, and at 20,000 nodes each middle would hold 20,000, all redialled at each restart. Next is the map,
whose three-day update would be 210 kB, or 14 s on `edge`. Each node also spends 3.8 ms of its one thread on each version at 2,000 nodes, and that grows in step. The planner is not the limit.

Neither 8 TB nor 14 real days was run. The fleet held about 20 GB of mail for 13 minutes, and long retention ran only in [the simulator](../../docs/testing/simulator.md).

## Storage performance

What deep stores, idle nodes, copies, restarts and old maps cost. [Performance](#performance) has the rates and the fleet.

All figures are from release builds on one virtual machine: 32 Intel Xeon cores, 125 GB of memory and one ext4 disk, shared with
other work. Each is one run unless it says otherwise, and "load" is the machine's load average at the time. The `cost` commands run
the shipped binary through real onions and end with an error on any wrong answer. Servers share 8 cores, and talk over loopback.

```sh
cargo build --release -p swarmpost -p swarmpost-lab
export PATH=$PWD/target/release:$PATH
```

### Cold, cheap disks

`swarmpost-lab run scenarios/cold-disks.toml --out DIR` gives each storage node 300 operations and 12 MB a second, and no page cache. These figures are for 60 workers who come back to
1,500 messages each, with `duration = "75s"` and `wake_at = "15s"`, while others send. Three runs of 0.1.0 and three at commit `3a5f2b3` took turns on 10 cores of an idle AMD EPYC machine.

| p99 | 0.1.0 | now | target |
|---|---|---|---|
| the newest 50 are shown | | 2.7 to 3.7 s | |
| all text | | 10.5 to 10.9 s | |
| everything | over 160 s | 53 to 56 s | |
| others' send wait | 132 to 142 s | 0.46 to 0.68 s | 1 s |
| failed fetches | 27 to 31% | **up to 0.04%** | none |

The runs of 0.1.0 were stopped before their catch-ups ended, so their waits are understated.

`cargo run --release -p swarmpost-member --example depth -- FOLDER 540000 0` counts a lone member's reads, with 2,700 heads of 512 bytes in each of 200 mailboxes.
Each count is the mean of 20 mailboxes. A member at full depth has a larger index, and was not counted.

| | | target |
|---|---|---|
| reads for 50 heads | 5, of 0.1 MB | 15 |
| reads for 2,500 heads | 26, of 1.4 MB | 60 |
| peak memory | 93 MB | |
| [files of heads](../../docs/protocol/mail.md) | each head again, and 26 bytes | |

With `18000 11400` and then `0 0`, the same example counts a restart after a crash: 44 MB, which on such a disk is **about 4 s** against a target of 3. Most of it is each log's last
segment, so it can be twice that. The [checkpoint](../../docs/protocol/mail.md) leaves about 8 MiB to replay, and a clean stop none.
While its index is rebuilt, a member reads all of its logs before it serves them: 38 minutes for 27 GB.

### A member's CPU for readers

`swarmpost-lab storm`, on an idle machine of 8 cores. Each figure is the median of three runs that took turns with 0.2.0, for five members together, with their idle upkeep.

| | options | 0.2.0 | now | floor |
|---|---|---|---|---|
| a waking worker's six reads | `--readers 2400` | 1,560 µs | 920 µs | 240 µs |
| a reader of a group's 50 posts | `--mailboxes 1 --reads 1 --backlog 50 --bytes 1200` | 1,240 µs | 610 µs | |
| a push to it | the same, and `--pushes 3` | 26 to 42 µs | 22 to 43 µs | 1 µs |
| catch-up served by one core | `--readers 100 --mailboxes 20 --reads 1 --backlog 320 --bytes 7000` | 105 MB/s | **117 MB/s** | 2,400 MB/s |

Most of the gap is waking up, for each 32 KiB of a reader's credit and for each read of the disk. [The journal](../decisions/storage/starved-members.md) has the profile.

### Full depth

The figures in this section and the next two leave out the files of heads. Those add up to the size of the heads to the disk
used: about a tenth for the fleet's mail, and nearly as much again as the log for texts alone.

A full member holds 2.3 million messages and 27 GB. **No swarm was filled with both**, since five such stores do not fit here. One run
has the count, on disk. The other has the fleet's mean size, with all data in memory, so its fsyncs are free. A lone member was
filled to 26.2 GB without the network: see [the index](../decisions/storage/index.md#at-full-depth).

```sh
swarmpost-lab cost depth --seconds 15                                                 # 26 GB of disk, 5 minutes
swarmpost-lab cost depth --seconds 15 --messages 600000 --bytes 11264 --dir /dev/shm  # 46 GB of memory
```

| | target | on disk | in memory |
|---|---|---|---|
| messages on each of five members | 2.3 million | 2.31 million of 1,500 bytes | 610,000 of 11 KiB |
| sealed bytes on each | 27 GB | 3.8 GB | 7.3 GB |
| load | | 4 to 27 | 4 to 29 |
| peak memory, saturated by the fill | 256 MB | 123 MB | [see below](#memory-at-saturation) |
| memory and CPU, idle afterwards | | 68 MB, 0.33% | 73 MB, 0.33% |
| serving after a kill, worst of five | 3 s | 0.15 s | 0.18 s |
| bytes on disk for each sealed byte | 1.15 | 1.107 | 1.032 |
| send wait against an empty store, median / p99 | 1.2 | 1.02 / 0.91 | 1.15 / **1.31** |
| fetch wait, the same | 1.2 | 1.10 / 1.19 | 1.20 / 1.13 |
| fetch wait with the page cache dropped | 1.2 | **1.22 / 2.74** | |
| a sixth member is filled at | 100 MB/s | 358 MB/s | 334 MB/s |
| p99 send wait meanwhile, against just before | 1.5 | **4.75** (18.1 ms against 3.8) | 0.64 |

Waits are for 500 requests a second. On the empty disk store, a send's median is 2.7 ms and a fetch's 1.9 ms, of which about 1 ms is the
load's own timer; that pulls the ratios towards 1. A fetch reads one message, drawn evenly from all. A restart is timed from the start of
the process until every copy is current, with the member's files dropped from the page cache. The machine's host may still cache them.

The misses:

- **Sends during a fill.** All six members share one disk here, so the new member's writes delay the others' fsyncs. With
  `--pace 25000000` it fills at 86 MB/s and the ratio is still 2.44; in memory that pace gives 1.04. Members with a disk each were not measured.
- **Fetches from a cold cache** wait for the disk: 7.7 ms at p99 against 2.8.
- **The p99 ratios are noisy.** Over five runs they ranged from 0.66 to 1.39 for sends and from 0.57 to 1.33 for fetches. The medians never passed 1.20.
- **Small messages.** Each costs about 180 bytes in the log and index. That is within 1.15 only from about 1,200 sealed bytes.

`copy_bytes_per_second` paces each sender, so a member that five leaders fill may receive five times that.

### Memory at saturation

`swarmpost-lab cost depth --seconds 2 --messages 200000 --bytes 11264 --dir /dev/shm`, three runs on a quiet 32-core AMD EPYC machine.
At 13,300 to 15,400 sends of 11 KiB a second, the worst member peaks at 143 to 182 MB, against a target of 256. That fill keeps too few
sends in flight to be pushed back. The peak past saturation was measured only for all nodes together: 1.2 to 1.4 GB for ten, with
`capacity --bytes 11264 --in-flight 16384`. [Mail's limits](../../docs/protocol/mail.md) bound what waits at a member, over all its shards.

### While mail expires

```sh
swarmpost-lab cost expiry --dir /dev/shm
swarmpost-lab cost expiry --dir /dev/shm --rate 4000 --bytes 200 --retention 20 --rounds 30
```

| one member, with its files in memory | 1,000 of 11 KiB a second | 4,000 of 200 bytes a second |
|---|---|---|
| retention; how many were run | 30 s; 8 | 20 s; 30 |
| mail that arrives in one retention | 361 MB | 31 MB |
| space used | 448 to 507 MB, from the third on | 90 to 147 MB, from the ninth on |
| memory at the end | 46 MB | 69 MB |

Space is steady, as the target asks. Beyond live mail, each of the 12 shards keeps up to one 8 MiB segment of expired mail, and the
index keeps expired rows until its next merge. Fourteen real days were not run.

### Idle

`swarmpost-lab cost idle --seconds 60 [--shards 240]`, on five storage nodes, at a load of 12. Each figure is the worst node's.

| | resident memory | share of a core | target |
|---|---|---|---|
| storage node, 12 empty shards | 17.5 MB | 0.15% | 30 MB, 0.5% |
| storage node, 240 empty shards | 21.3 MB | 0.30% | 2% |
| relay | 14.3 MB | 0.03% | |
| directory node | 15.5 MB | 0.28% | |

### Bytes copied

`swarmpost-lab cost copies --dir /dev/shm` starts two swarms of five with 1.4 GB of mail. It counts all that storage nodes send to other
nodes, heartbeats included, with no mail arriving meanwhile. The least for a move is one stored copy of each shard for each voter
that it gains. Stored copies have record headers that are not sent, so a ratio can be under 1.

| | least | sent | ratio | target |
|---|---|---|---|---|
| a member with 655 MB restarts | 34.0 MB missed | 33.6 MB | 0.99 | only what it missed |
| the same, as after a reboot | 34.7 MB missed | 34.4 MB | 0.99 | only what it missed |
| one node joins | 718 MB | 714 MB | 0.99 | 1.2 |
| six join, and form a swarm | 2,351 MB | 2,337 MB | 0.99 | 1.2 |
| one retires from a swarm of five | 442 MB | 439 MB | 0.99 | 1.2 |
| five retire from one swarm | 2,364 MB | 2,351 MB | 0.99 | 1.2 |

### Restarting everything

These use the lab's nodes, real clients and every checker: `swarmpost-lab run scenarios/NAME.toml --out DIR`. Both ran beside a
benchmark on the same disk, at a load of 85 to 280.

| scenario | | result | target |
|---|---|---|---|
| `power-cut` | 45 nodes lose power together, twice, for 3 s | every swarm acknowledges within 0.6 s of the power's return | 10 s |
| `rolling-restart` | 19 nodes restart in turn, under 330 sends a second | all 19,807 sends are saved | no send fails |

In the rolling restart, the p99 send wait on `lan` stays under 0.1 s while directory and storage nodes restart. It is 1.6 s while the
four relays do, and the longest wait is 2.1 s (3.8 s on `mobile`). Clients try again by themselves, 1.04 attempts for each send.

### On a worker's link

`cargo run --release -p swarmpost-client --example link_cost -- INVITE_FILE`, against `swarmpost local up`, counts the real client's
QUIC bytes on a warm link, without IP and UDP headers. It runs on loopback, where acknowledgments ride on replies.

| | up | down | both | target |
|---|---|---|---|---|
| an empty poll | 469 | 168 | 637 | 650 |
| a 200-byte send | 864 | 195 | **1,059** | 1,000 |

The send misses by 6%. It carries a payload padded to 512 bytes and two routes of 134 bytes each. The second is the spare, which
lets the guard get round a dead hop without the worker. The guard's receipt, which says when that spare will leave, is 26 bytes.

`swarmpost-lab cost old-map` times a real client from opening to its first answer, on links without loss. Then 250 relays join, which
loads the machine heavily for a minute, and clients that still hold the first map are timed. Their update is 19.7 kB; three days on
2,000 nodes come to [about as much](../../docs/protocol/map.md). Each figure is the median of 15 clients, and the target is no added delay.

| link | first fetch: newest map | old map | first send: newest map | old map |
|---|---|---|---|---|
| `mobile` | 0.296 s | 0.298 s | 0.303 s | 0.299 s |
| `geo` | 1.488 s | 1.485 s | 1.500 s | 1.494 s |
| `edge` | 1.745 s | 1.742 s | 1.782 s | 1.781 s |

The update follows the first reply, or goes after a second, so later requests share the link with it. A request for a shard that has
moved since the old map also needs forwarding or a second try, which was not timed.
