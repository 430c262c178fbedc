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

## What is left

Of a send's 310 µs, about 85 are files: five copies' writes, fsyncs and threads. About 40 are two key exchanges, 40 are allocation and copying, 45 are QUIC, TLS and sockets, and the rest is flat logic.
Only one log for a whole node would cut the first much, and a prototype of that gave 0.95. So halving a send needs fewer copies or fewer indexes, and today every voter must be able to lead and serve at once.
