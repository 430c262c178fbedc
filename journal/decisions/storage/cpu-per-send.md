# CPU for each send

## Problem
The aim is 230 µs of CPU over all nodes for a saturated 2 KiB send, and 290 µs at 11 KiB. Figures are from `swarmpost-lab capacity`:
one swarm of five and four relays on 8 cores, with the load on others.

## Where it goes
`perf` over all servers, at 2 KiB, with glibc's allocator, on a busy machine (28,058 sends a second, 260 µs each):

| | share |
|---|---|
| kernel; about half of it is switching and waking threads | 28% |
| X25519, once at the middle and once at the member | 21% |
| X25519 again: rustls's HPKE works out the node's own public key for every onion | 7% |
| `malloc` and `free` | 10% |
| `memmove` | 4% |
| the member's own functions | about 3% |

The second X25519 stays: avoiding it would mean writing HPKE ourselves.

## Allocators and link-time optimisation
A quiet 32-core AMD EPYC machine, three runs of 3 s for each, in turn. Median µs for each send, and the range.

| | 2 KiB | 11 KiB | peak memory of all nodes at 11 KiB |
|---|---|---|---|
| glibc | 352 (329–374) | 715 (628–729) | 890 MB |
| **jemalloc** | 330 (314–343) | 593 (563–612) | 1,040 MB |
| mimalloc, without huge pages | 344 (341–344) | 658 (641–691) | 1,220 MB |
| mimalloc and thin LTO | 356 (342–357) | | |
| mimalloc, fat LTO and one codegen unit | 336 (331–352) | | |

Only jemalloc at 11 KiB is clear of the noise, at 17%, and that is the fleet's mean size. It was taken. It adds about 2.5 MB to an idle
storage node (18 MB), and the build now needs `make`. The lab's own nodes keep the system allocator.

The profile suggested 10% from the allocator at 2 KiB, and the measured 6% is within the noise. LTO gave nothing that could be told
from noise, since most of the time is in assembly and the kernel, and fat LTO made the build 60% longer. Neither is used.

## Where that leaves it
The same kind of machine on another occasion, with jemalloc, three runs. The same binary can differ by 10% between occasions.

| | target | measured |
|---|---|---|
| 2 KiB, saturated | 230 µs | 304 (288–322), at 24,700 a second |
| 11 KiB, saturated (from the table above) | 290 µs | 593 (563–612), at 12,900 a second |
| empty poll | 160 µs | 211 (206–238), at 37,000 a second |
| 2 KiB at 1,000 a second | 1,200 µs | 2,200 (2,130–2,374) |
| sends acknowledged under overload | 80% of the peak | 115% to 126% |

On that machine all four CPU targets are missed. At 11 KiB the relays alone take about 210 µs. At 1,000 a second nothing is batched, so each send pays
for five fsyncs and for waking a thread at every hop; that run was not profiled.

The overload figure is weaker than it looks. Three times the peak was scheduled, but the links took only about 30,000 a second and the
rest was never sent. No node pushed back: the queue formed before any of their limits, and the median wait was 2 s. The rate exceeds
the "peak" probably because deeper queues make larger batches.

## Beside NATS, on the Xeon
The peers' figures were taken on a Xeon, and the EPYC figures above turned out to say little about it. Three runs of `bench/versus-nats` on
one gave 211 to 212 µs at 2 KiB, which meets the target, and 395 to 430 µs at 11 KiB, which does not. The rates were 1.03 to 1.11 and
1.83 to 2.45 times NATS's. Since the 2 KiB rate already matches NATS with separate logs for each shard, fsyncs were not the limit.

## Copies were the wrong guess at 11 KiB
The miss at 11 KiB was put down to bodies being copied as they are decoded. Three profiles of all servers, on a busy machine, say otherwise.

| | share of an 11 KiB send |
|---|---|
| the kernel finding and clearing pages for the logs' writes | 28% on memory that the virtual machine had never touched; under 6% in a later run |
| HPKE, at the middle and the member | 17% |
| writing to and reading from links between nodes, TLS included | 14% |
| fsync | 4 to 8% |
| every `memmove` in every node | 4 to 8% |
| of which decoding | about 2% |
| the ledger and the ID check | 5% |

The first row moves the total more than anything in the code: one binary took 449 and 530 µs on fresh memory, and 346 µs was seen later.

| option | expected | outcome |
|---|---|---|
| Hash tables in the ledger, and frame buffers that grow in fewer steps | 3% | Built, and dropped. See below. |
| Decoding without copies | 2 to 4% | Not built. Every body field in three crates needs its own decoder, and a slice keeps its whole frame alive. |
| Our own HPKE, which keeps the node's public key | 5% at 2 KiB | Not built, as before. |
| Dropping closed segments from the page cache, so that the kernel reuses warm pages | up to 28% on a fresh machine | Not built. It gains nothing once a host's cache is full, and readers would wait for the disk. |

Six runs of 5 s for each, in turn, on a quiet EPYC machine. Median µs for each send, and the range:

| | 2 KiB | 11 KiB |
|---|---|---|
| before | 300 (279–323) | 550 (466–653) |
| with the hash tables and buffers, and [the node's bound on what is uncommitted](member-backlog.md) | 301 (268–324) | 535 (500–578) |

At 1,000 sends a second, fsync is 16%, writes to sockets 13%, waiting and waking 14% and more, and HPKE 6%. Nothing in the member reaches 1%.

## Not tried
A write-ahead log shared by all shards, which would cut fsyncs and thread wake-ups; and letting the news of a commit wait for the next append,
which would save a third of the frames between members at low rates, and delay pushes.
