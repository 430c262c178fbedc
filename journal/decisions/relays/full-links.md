# Full links between nodes

**Problem.** When the links from the middles to the read guards were the limit, a crowd was almost never served ([N6001](../../bugs/N6001-full-middles-serve-nobody.md)), and followers' long texts stood behind it ([N6002](../../bugs/N6002-full-middle-makes-followers-late.md)). [The guard's window](overload.md) goes by pongs, which pass the replies.

**The difficulty.** Nobody knows what a read will bring until its member has answered, and that may be 100 bytes or 192 KiB. The middle knows the sizes but no priority. The guard knows the priorities but cannot see the middle's line. Neither may learn more.

## Decision

Each does what it can see.

1. **The middle orders by size and by age,** half and half, and drops what is closed. Least first lets pushes and short reads pass. Oldest first finishes what has begun, and lets nothing starve.
2. **It says which circuits wait,** so no timer is shorter than a wait that the network itself imposes. Each of those gets one frame before the reader's 20 s run out, so the word is never repeated, and a liar gains no more than 20 s a frame.
3. **The guard counts those circuits,** and allows as many as have been served in the last 2 s. The rest wait in its own line, by priority, where they cost no member anything.

## Options that were only thought through

| option | why it lost |
|---|---|
| Serve circuits in turn | 500 frames of 16 KiB take 5.5 s at 12 Mbit/s, so pushes are late and every reader times out |
| Send pongs behind the replies | The guard would take the middle for dead, and move its followers to another that is as full |
| The middle tells members that it is clogged | One slow guard would hold up every other guard's long reads. Streams that a member holds in the middle are given up too |
| Less credit at first, and the rest from the middle | Members would hold every waiting stream, and have room for 2,048. It also shows a member which circuits share a guard |
| Tell the middle each read's priority | It would learn more than it does |

## Figures

These are from the simulator, in which two middles send 250 kB a second each. A crowd wakes at one instant, and a follower is sent 7,000 characters every 2 s.

| crowd | time, over what its bytes need | bytes sent, over those needed | the follower's worst text |
|---|---|---|---|
| 150 readers of one group, 17 MB | 1.08 | 1.02 | 1.0 s |
| 120 readers of their own mailboxes, 11 MB | 1.19 | 1.12 | 1.0 s |
| 30 readers with branches, 16 MB | 1.20 | 1.08 | 1.0 s |
| 150 followers of one group, 35 MB | 1.03 | 1.03 | 1.25 s |
| 100 readers, 12 MB, and a middle restarts after 5 s | 1.25 | 1.61 | 1.0 s |

The bytes are the greater of what the members and the middles sent. Without the frame for those who have waited long, the first crowd cost 1.46, and the third 1.30.
With 60 readers of their own mailboxes at half that rate, members sent 1.63 times what was needed, while the middles stayed within 1.14. The likely cause is the spare routes that guards send before the first word comes.

These runs are beyond what the tests hold. Each was made once.

| crowd | time | bytes | the follower's worst text, with its send |
|---|---|---|---|
| 600 readers of one group, 69 MB | 1.05 | 1.65 from the members, 1.03 from the middles | 4.5 s |
| 150 followers, at a third of the rate | 1.11 | 1.62 and 1.08 | 21 s |
| 120 readers of their own mailboxes, behind members that send 125 kB a second | 1.94 | 1.40 | 7 s |

In the first two, more were admitted in the first instant than can each have a frame within 20 s, so some gave up. The simulator's plain links have no door to spread them. In the second, the author's acknowledgments also waited behind whole frames.
Both showed that a command would have timed out while the guard pushed its reads back, so that now counts as progress.

## Every queue between a worker and a disk

| queue | bound | when its asker has gone | pushes back by | who passes |
|---|---|---|---|---|
| the door, by QUIC | 65,536 | a call costs two packets, and the rate makes up for it | a wait that is told | the returning |
| handshakes by TLS and WebRTC | the lobby | dropped when the socket closes | silence; the overdue go last | the returning |
| handshakes by WebTransport | 5 s | dropped at that age | silence | nobody |
| a guard's lines | 2 or 8 s | dropped at a cancel | `Busy` | texts, and the newest |
| a guard's branches | 256 MiB | dropped at a cancel, or after 30 s | closing the branch | claims, by priority |
| a guard's replies to a link | each stream's window | dropped at a cancel | credit | by priority |
| a middle's replies | 64 MiB | dropped at `Close` | `Queued`, and the guard's count | the shortest and the oldest |
| a member's lines | 64 MiB, 20 s | dropped at `Close` | receipts, then `Busy` | sends, and short reads |
| a member's replies | held back by clogs | dropped at `Close` | clogs | the shortest and the oldest |

**What is left.** A stream that stalls at a member's full uplink, after its first frame, gets no word. The middle may not pass one on, since the guard would learn that the read is for a busy swarm. It needs a sealed word, and belongs with the hot swarm.
