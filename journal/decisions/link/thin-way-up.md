# A catch-up's way up

## Problem
On the crowded cell, everything took 92 s at p99, against 78 at release 0.4.0. [The last entry](live-mail-and-tails.md) put that down to bytes and chance.
A trace of every packet showed that the way *up* was dropping 7% of them in the first 15 s, beside the 2% that the link loses. Its queue holds eight packets, and a request is half of one.

| what the trace showed | change |
|---|---|
| Fourteen slices timed out at once on a full link. A poller's groups are asked after its slices, and their frames of 2 and 4 KiB counted as [a trickle](retries.md#a-trickle-that-hid-a-lost-read), which excuses no wait | **T.** An answer of several frames is no trickle to a read that may be behind it. A routine poll's still is |
| Three requests a round trip went on leaving for a guard that had hung, and QUIC repeated them. They pushed the next guard's handshake out of the queue | **U.** Groups wait while three reads are unacknowledged |
| The send link's handshake held up acknowledgments, so the download paused. One worker in four took that for a dead guard, and dialled another | **W.** No early dial around the other link's handshake |
| In a failover the handshake went twice, which is four full packets | **C.** It goes once, below 50 kbit/s up |

## Each alone
`swarmpost-lab rehearse` of `homecoming-text`'s cell at `581b612f`, with its faults: seeds 30 to 33, of 50 workers. A p99 of 200 is too unsteady to rank by, so this has the mean of the slowest ten.

| | everything, s: mean | the slowest ten | onions: mean | the most ten | dials |
|---|---|---|---|---|---|
| before | 56.6 | 79.7 | 70 | 122 | 3.23 |
| T | 54.9 | 72.8 | 65 | 104 | 3.22 |
| U | 56.7 | 74.2 | 64 | 95 | 3.27 |
| W | 55.6 | 77.0 | 69 | 120 | 2.96 |
| C | 56.3 | 73.9 | 69 | 114 | 3.19 |
| **all four** | 54.2 | 71.3 | 58 | 87 | 2.98 |
| and slices paced like groups | 53.2 | 67.9 | 56 | 80 | 2.96 |

One worker of the first row took 114 s, which is 4 s of its 79.7. So U, W and C alone gain little time.

Tests on a link that loses nothing then showed two gaps. The pause comes just *after* the other handshake ends, so W now covers that, and only below 50 kbit/s. Groups' own second frames also timed out, so T now covers equal priorities.
On fresh seeds, 40 to 47, everything went from 58.3 / 84.3 s to 57.4 / 78.7 (median / p99), a send meanwhile from 2.1 / 8.4 to 2.0 / 7.6, and onions from 75 / 151 to 65 / 104. The newest 50 stayed at 7.0 / 17.7, and their worst rose from 18 to 24.

**The cost** is that a poller's groups are asked later. In `homecoming-urgent` on the cell, the last urgent text or post went from 26.5 / 49 s to 30.7 / 50, while a text went from 11.2 / 29 to 10.2 / 29.
On `edge` the last one's p99 went from 15 to 23. Its slowest worker had lost all three guards. The second build of those pairs also had [the changes to links](tails-of-bad-links.md), as the manual's figures do.

## Lost
[One patch](../../experiments/thin-way-up-trials.patch) has all trials, for `581b612f`, each behind a letter in the variable `X`. It also traces every packet.

| | gain | why not |
|---|---|---|
| `1`: after a failover, one slice goes before the groups' subscriptions, so that the way down does not idle for 4 s. [Its own patch](../../experiments/thin-way-up-slice-first.patch) has a test | everything on `edge`, from 44.0 / 54.4 to 43.2 / 53.4 | At p99 the live wait rose from 4.0 to 4.6, and a send from 4.9 to 5.6. The first is promised within 5. With two slices it was 5.0 for 4.4 |
| `S`: slices paced like groups | the table's last row | By arithmetic, an urgent text in the last of 35 slices would be asked for 3 to 4 s later, and every group after that |
| `L`: the send link is dialled once the newest 50 are in | their median, from 7.2 to 6.6 on the cell, and 4.0 to 3.8 on `edge` | No gain at p99, and a send's p99 on the cell rose from 7.6 to 11.5 |
| `E`: a poller dials it at once, as a follower does | none | The newest 50 went from 6.6 / 17.5 to 7.0 / 20.0 |
| `D`: what is sent again in the first answer goes twice | none | The newest 50 on `edge` went from 3.97 / 6.5 to 3.97 / 6.6 |
| `P`: parity on thin links too | none | 4.00 / 7.0 |

## Wrong guesses
- That the newest 50 on `edge` had become slower, from 6.9 s to 7.9. Unchanged code gave 5.3, 6.3 and 6.5 on three other sets of seeds. The slowest worker that was traced lost both copies of its handshake's last packet, and then moved to TCP.
- That the cell's 92 s was all a loss. The same code gave 77 and 84 on other seeds, whose mailboxes differ.
- That a packet lost twice made the newest 50's tail. `D` would have cured that.
- That reads get no receipt's timer after a failover. They do, and `R` changed no figure.

## What is left, and why
- **Sketches cost everything 11 to 16%,** and that is the one figure which is clearly worse than at 0.4.0. A reader cannot leave them out, since they lie under the first part's tag. Where all files come within 5 s, that is at most 0.7 s; elsewhere the reader wants them. Only [another format](sketches.md) would win it back.
- **Bytes.** On `edge`, the median worker's 470 kB of sealed text take 590 kB on the link, which is 39 of its 44 s. The rest is IDs, marks, padding, packets' headers, 3% of loss and two handshakes.
- **Failover** is the tail of the overview and of the live wait, and of the cell's newest 50. Three of eight guards hang, so three workers in eight change guards, one in nine twice, and one in fifty loses all three. Each change costs about 4 s.
- **The newest 50 on `geo`.** The scenario's guards lose 2% of requests, so the p99 is a second request: 1.3 s more.
- **A send in the first seconds** waits for its link's handshake, behind twenty groups' requests.
- **A quiet group costs an onion,** since one request for several would tie them together.
- A request for files that is asked again goes behind those already open. When its middle died, the slowest worker of 200 was therefore legible after 77 s, not 58.
