# What a waking worker costs its own device

## Problem
In the first run of the whole fleet the lab's workers filled their machines, and the run was invalid. The crowd wakes within one second, so its p99 is about its CPU over the free cores.

## Profile
Half of `storm-and-churn`, without its faults, on four cores: 800 workers wake to ten messages and their groups. Each took 25 to 30 ms, against about 6 at guards and 2.5 at middles.
Its key exchanges and signatures take 3.3 ms, which is most of the floor. These shares are of one process, from 1,850 stacks.

| cost | % | change |
|---|---|---|
| The PPMd library clears its 32 MiB for each report, and the kernel maps and unmaps them | 25 | A first try has 40 bytes for each byte of the file. The manifest's hash judges it, and a miss takes the full size |
| SQLite compiles a query anew whenever a bare `LIMIT ?` is bound | 4 | `LIMIT +?`, in the outbox's and downloads' queries |
| Unpacking texts, with a new zstd decoder for each | 3.6 | One decoder for each thread |
| A photo is unpacked once on arrival, to see that it can be | none in this scenario | Only in the lab: a process with over 50 workers unpacks each picture once. **Its waits leave that time out** |

A bound on the model's size would need no second try, but the one that can be argued is about 800 bytes for each byte, which saves nothing.

## Together
With [the guards' changes](../relays/overload.md), and with both patches that are named in these two entries. One run each, in turn, at a load average of 130 to 260. The waits of such runs are the machine's.

| | 0.4.0 | now |
|---|---|---|
| workers' CPU, s; of that, the kernel's | 27.6; 9.4 | 20.5; 2.4 |
| guards' CPU, s | 10.4 | 8.9 |
| reads that timed out | 230 | 139 |

The kernel's 7 s are the first row's. The others were not timed alone. The second try was not seen to be needed, and its rate is not known.

## Not in use
[Putting off the spare send link](../../experiments/waking-spare-link.patch) after a late first answer would halve a storm's handshakes. Without its exception for thin links, a slow download took 1.23 times its bytes, past a limit of 1.22.
With it, that patch or the handshake's made two more tests of bad links fail, and they were not told apart.
In [the whole fleet](../testing/whole-fleet.md) the send guards' machines are not the limit, so it was not tried again.

## Left
SQLite is now the largest part, at a fifth. Each `Taken` or `Delivered` opens a transaction. The guard's profile is flat: 28% kernel, 13% tokio and 12% QUIC.
