# What a saturated node spends

## The problem

A saturated 2 KiB send cost 317 µs over all nodes, against a floor near 100, and the swarm only matched NATS JetStream.

## Where it goes

One profile of `swarmpost-lab capacity --bytes 2048`, on a busy EPYC machine. Members were 71% of all nodes' CPU, and relays 29%.

| cause | members, % | relays, % |
|---|---|---|
| fsyncs, and waking their threads | 25 | |
| writing files, and checking that they are the same files | 13 | |
| X25519 | 10 | 23 |
| allocating, copying and page faults | 14 | 10 |
| replica and log | 10 | |
| ledger and index | 9 | |
| QUIC and UDP | | 28 |
| TLS, TCP and links | 7 | 13 |

No function but X25519 and `memmove` has over 1.2%.

## Measured

`capacity --seconds 3` on 8 of 32 quiet cores, in turn with 0.6.0. The cells are µs of all nodes' CPU for a request. A third run of the new side was lost to a fault of the script.

| | 2 KiB send | 11 KiB send | empty poll |
|---|---|---|---|
| 0.6.0 | 311, 315, 314 | 716, 588, 556 | 188, 203, 192 |
| mailboxes in a vector and a hash table; keys compared as integers; two HMACs of seven kept; [writes gathered with fsyncs](../../experiments/gathered-writes.patch) | 305, 315 | 615, 553 | 210, 206 |
| the same, with each write made at once | 364, 308 | | |
| with fsyncs gathered for 32 ms, not 16 | 299, 307 | | |
| with an allocator cache for job threads | 318, 324 | | |
| with 256 sends a turn | 363, 322 | | |
| with `crypto-mb` | 312, 316 | 551, 627 | 202, 206 |

**Nothing here is outside the noise, so the targets of 0.68, 0.8 and 0.7 are missed.** The rate stayed near 24,000 sends a second, so NATS was not run again. Polls may be 5% dearer, which was not traced; the new side has all of 0.7.0's other changes too.
The gathered writes were taken out again, since they touch the path of saved mail and gained nothing that could be shown. The three small changes stay, and were not timed apart.

Wrong guesses: that the tables of the ledger mattered, when the profile gave them 3%; and that writes and their checks, at 13%, would halve if they were gathered.

## Eight key exchanges at once

No well-kept crate offers it. So it is the feature `crypto-mb`, which links Intel's library. The driver shows the service each batch of events first, and the keys that are about to be met are agreed with together.
Onions are then peeled exactly as before, so a default build's behaviour is the same.

It gained nothing on the quiet machine above, which most likely lacks AVX-512 IFMA. On a very busy one that has it, in a debug build, one run each:

| | samples of X25519, for each 1,000 requests a second | all nodes' µs |
|---|---|---|
| a 2 KiB send: default; `crypto-mb` | 131; 64 | 271; 315, which is the machine's drift |
| a poll: default; `crypto-mb` | 153; 38 | 191; 124 |

By those samples and the profile, it saves about 7% of a send and a quarter of a poll.

`curve25519-dalek` has an IFMA backend, chosen by `--cfg curve25519_dalek_backend="avx512"`. Each of 16 signatures then takes 9.5 µs, not 17.1, which is about 5% of a poll. A key exchange by way of its Edwards form takes 25 µs, which is no better than AWS-LC's.
The flag is not set, since it would have to be among the flags of every crate, and was not tried on a whole node.

Timed later on a busy machine that has IFMA, in a release build, with the batches on and off in turn:

| all nodes' µs | off | on | ratio of the medians |
|---|---|---|---|
| a poll | 187; 153; 197 | 103; 149; 158 | 0.80 |
| a 2 KiB send | 303; 256; 303 | 254; 267; 259 | 0.85 |

That machine drifts, so a profile is the better guide: X25519 is 28% of a poll and 13% of a send there, and eight at once take about a quarter of that. So the gain is **about a fifth of a poll**, not a quarter, and a tenth of a send.
No quiet machine with IFMA was to be had, so NATS was not run beside this build.

## A second pass, by call graphs

Each lever below was timed alone by [a script](../../experiments/node-levers.sh) and [switches](../../experiments/node-levers.patch), on 8 of 32 quiet cores. The cells are µs for a 2 KiB send, in three runs of 4 s.

| lever | runs | ratio | kept |
|---|---|---|---|
| a1a3f176 | 298; 311; 333 | | |
| the three small changes below | 302; 284; 290 | 0.93 of that | yes |
| and fsyncs gathered for 32 ms | 264; 252; 286 | 0.91 of the second row | yes, when eight shards or more wait |
| and naps of 4 ms, not 2 | 271; 274; 289 | 0.94 | no. The rate does not rise, since each hop waits longer |
| and 256 sends a turn | 293; 270; 290 | 1.00 | no |
| and [a roomier heap](../../experiments/roomier-heap.patch) | 270; 248; 257 | 0.89 | no, see below |
| and the naps, the 32 ms and the heap | 278; 255; 270 | 0.93 | |

The small changes were not timed apart. Each is given with its share of the profile before it:

- A file of heads was paced by listing and measuring its whole folder at every step, which grows with the store: 1.1% on a new one.
- Each head had a buffer of its own, on a thread whose every allocation takes a lock: about 1.5%. A peer's frame was copied as it grew: 0.8%.
- Each write looked its segment up by name twice, to see whether another program had written to it: 1%. It now asks the open file.

**The heap's gain did not hold.** A second time, with the 32 ms, a send took 278, 268 and 278 µs. With the heap and 16 ms it took 308, 274 and 296, which is the second row again.
Taking out one of its three parts gave 283 without caches for job threads, 272 with pages kept for 1 s, and 259 with small caches. It costs memory, so it was left out. The 32 ms gave 0.94 that time.

## Against 0.6.0

In turn with 492bff48, three times. The new side still had the roomier heap. The third run of 0.6.0 and the second beside NATS waited for the host's cores.

| | 0.6.0 | now | ratio of the medians | target |
|---|---|---|---|---|
| a 2 KiB send, µs | 331; 337; 392 | 278; 268; 278 | **0.82** | 0.68 |
| an 11 KiB send | 613; 607; 646 | 565; 484; 513 | **0.84** | 0.8 |
| a poll | 195; 202; 220 | 192; 189; 187 | **0.94** | 0.7 |
| 2 KiB sends a second | 22,546; 21,471; 15,982 | 25,438; 26,334; 24,532 | 1.18 | |
| the rate over NATS 2.15.1's, at 2 KiB | 1.03, earlier | 1.08; 0.94; 1.03 | **1.03** | 1.5 |
| at 11 KiB | 2.08, earlier | 2.07; 1.87; 2.28 | **2.07** | 2.3 |

Every target is missed. With `crypto-mb`, by multiplying, the three ratios would be about 0.74, 0.80 and 0.75. NATS ran at 21,000 to 25,000 a second here, so the ratio shows no gain although our own rate rose.

**[Later runs](../../checks/against-0.6.0.md#a-saturated-swarm) did not repeat these gains.** They gave 1.03, 1.00 and 0.98.

## The write-ahead ring

[A prototype](../../experiments/write-ahead-ring.patch) wrote all of a node's shards to one file, directly. It gave 0.95 at saturation and 0.93 at the fleet's rate, and was worse at 11 KiB, where it writes every byte again.
It had to gain a tenth to be worth its risk to saved mail. It has no replay, and no power cut reaches it.

## What is left

Shares are of a profile before the second pass, on two busy cores, where fsyncs weigh more than on eight. The floor is about 100 µs, and a send takes 278.

| cause | share | floor, and what stands in the way |
|---|---|---|
| two key exchanges, with their schedules | 16% | They are most of the floor. Only `crypto-mb` cuts them |
| fsyncs and their threads | 20% | Five disks must each flush. The longer gathering halves their number, and a longer one would cap the rate, since 2,048 sends are in flight |
| writing the logs | 6% | One copy into the kernel for each voter |
| files of heads, the ledger and the index | 13% | Every voter must be able to serve at once. Without files of heads a prototype gave 0.94, and without two of five indexes 0.90 |
| the guard's QUIC and UDP | 12% | A stream for each request, in the library |
| TLS and TCP between nodes | 12% | Six crossings of the bytes, each sealed, opened and copied by the library |
| replicas, leaders and relays' logic | 21% | Flat: no function has 1% |

A poll is 28% key exchanges, 15% its signature, which is already checked in batches, 11% QUIC and 9% TLS and TCP.
NATS spends 167 µs on a message with no onion, no TLS and no second hop, and leaves half of the cores idle. Half as fast again needs about 190 µs, which the default build cannot reach without fewer copies or indexes.
