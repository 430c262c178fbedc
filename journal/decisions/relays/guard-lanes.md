# Guards on several cores

## Problem
A waking crowd waited for its guard's one thread: 3,000 readers in two seconds took 4.7 s at p99 through one guard.
Scenarios hid this, since the lab's real clients cost more than the nodes. `swarmpost-lab storm` uses readers with no store.

## Options
| | |
|---|---|
| a runtime with many threads for the links' tasks | quinn makes the handshake inside the endpoint's lock, and that is a quarter of the work. Not built |
| a socket for each thread, with `SO_REUSEPORT` | the kernel steers by address, so a link that changes address needs forwarding anyway, and a quiet guard would wake two threads for each onion. Not built |
| **one socket, dealt by connection ID to lanes that each have an endpoint** | a lane fills before the next starts, so a guard with a few hundred links still has one thread |

A link keeps its own task. The profile showed tokio at 6% of a guard, so one loop for all links had little left to give.

## Each step
`storm` on machines of 8 cores, four of them for the nodes, with the builds taking turns. Medians of three runs, or two for pushes in the middle rows. Runs differ by about 15%.
CPU is in µs for the guard, the middles and the members.

| | 3,000 wake at 1,500 a second: p99, s | CPU for a waker | for a push to one of 4,000 | guard's ms for 2.2 MB |
|---|---|---|---|---|
| 0.2.0 | 3.7 | 1,800; 920; 1,550 | 89; 7.5; 13 | 40 |
| links drive quinn themselves; peers are read in 64 KiB steps, and payloads written in place | 3.2 | 1,480; 870; 1,510 | 72; 7.2; 14 | 38 |
| and naps of 2 ms | 3.3 | 1,310; 700; 1,410 | 70; 7.3; 14 | 37 |
| naps of 4 ms instead | 3.1 | 1,320; 650; 1,300 | 73; 6.4; 14 | 37 |
| 2 ms, lanes, payloads read in place, and the link's new pacing | 1.3 | 1,540; 520; 1,010 | 89; 7.2; 13 | 42 |
| *on other machines:* 0.2.0 | 4.7 | 2,000; 980; 1,550 | 73; 6.9; 12 | 52 |
| all the above, bulk sent in steps, and an acknowledgment for five packets | **1.1** | **1,390; 500; 980** | 69; 6.9; 12 | **34** |

- A waker costs 0.63 of what it did, against a target of 0.4. Middles and members gain most from lanes, since onions reach them in batches.
- **A push costs 0.95 of what it did**, against 0.45. It is one send, one acknowledgment and a connection that has left the cache; the profile is flat.
- A guard serves 1.5 times the bytes for its CPU, against 3.4, and a middle 1.1 times, against 2.6. Half of the guard's time is the kernel's, mostly in sends, which on loopback also wake the reader.
- Passing payloads in place gained nothing that could be told from noise. `memmove` is 4 to 6% of a node.
- A saturated send of 2 KiB did not change: 435 and 505 µs before, 465 and 468 after.
- Naps of 4 ms save a little more, but a request passes five threads. A nap cannot be combined with a pace that allows bursts of only 2 ms.

## The crowd moved inside
`hot-group` on a cluster, one run each. Two of its six machines for nodes each hold two read guards, beside middles or members.

| | machines for workers | catch-up of `waking`, p99 | a post to `online`, p99 | reads lost at a middle | GB between nodes |
|---|---|---|---|---|---|
| 0.2.0, two seeds | 8 | 15.0; 17.8 s | 1.2; 1.8 s | 3; 515 | 6.5; 6.6 |
| lanes | 8 | 12.0 s | **6.1 s** | 27,228 | 10.2 |
| and large replies wait aside | 20 | 16.6 s | **6.0 s** | 1,075 | 7.8 |

The one thread had been the network's admission control. Without it 1.5 GB of replies set out at once, and connections between nodes most likely passed their 32 MiB and were closed, with every circuit on them.
A test of readers that take nothing began to fail in the same way. So large replies now wait aside, a full queue resets one circuit, and a guard's links share one place in the wait for its thread,
where thousands had stood before the middles' readers. That ended the losses, **but not the waits**.

The two machines were at 80 to 99% of their cores for 12 s, and made a flat 70,000 to 85,000 sends a second. A waker cost a guard 5 ms there, with about 100 kB to carry. Whether cores or the virtual network card
were the limit was not found out. The queue for handshakes does not help: a handshake is cheap when it is made, and its bytes come half a second later, when thousands more have been let in.
A guard also cannot see a member's queue, since a receipt is meant to look like an answer.

One lane, with everything else kept, then took turns with lanes on the same machines, three runs each. Lanes stayed, since their worst run is the better on both counts.

| p99, s | `waking` | a post to `online` |
|---|---|---|
| lanes | 13.9 to 19.9 | 3.0 to 5.7 |
| one lane | 15.7 to 40 | 1.4 to 9.7 |

Not tried: guards on machines of their own; pacing handshakes by the wait for first replies.

## Memory
`homecoming-crowd` peaked at 6.0 GB: 4.7 in 78 storage nodes, 1.1 in guards and 0.2 in the rest. Of that, 1.7 GB is the program's pages, counted once for each process.
A storage node's heap grew in step with the mail that was loaded, to 32 MB before anyone woke. That matches the 24 MiB of heads that wait for their files, which 0.1.0 did not have. It is inferred from
the timing and the constants, and was not confirmed by changing them. Fewer arenas or a quicker decay in jemalloc saved 7 to 11% of the members' memory, in one run each, and were left alone.

At a guard, a full reply of 16 KiB and five bytes took 24 KiB of heap. In pieces of 8 KiB, the peak under 16,384 readers that take nothing fell from 1,000 MiB to 611.

## What failed
- Fat LTO with one codegen unit: 0.93 of the CPU for a waker, with pairs from 0.81 to 1.10 on a busy machine, and a build twice as long. The profile is unchanged.
- Fewer acknowledgments, by themselves, stalled a download for over a minute when 20 packets in a row were lost. A window's few acknowledgments seem to have all fallen in one run.
- HPKE derives the node's public key again for each onion. Avoiding that means composing HPKE ourselves, for a few percent, and was not done.
