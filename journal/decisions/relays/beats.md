# Beats: fuller packets at a guard that is behind

## The problem

With [appointments](appointments.md) the read guards are never idle in a storm, so the wait is the crowd times what a waker costs them. That was 2.9 ms, and 43% of it in the kernel.

The profile is flat: kernel 34 to 42%, quinn 11%, the handshake's cryptography and rustls 10%, tokio 7 to 9%, our link code 6%, allocation 4%, copying 3%, AES 2.5% and the relay's logic 2%. No function of ours has over 2%.
So the cost follows the number of times that a link is served, and a capture of every datagram showed how often that is.

| for one waker with 58 kB, on `mobile` | measured | floor |
|---|---|---|
| calls to send: words of the door, and answers to knocks | 8.5 | 3 |
| the handshake | 3.3 | 1 |
| under 300 bytes: acknowledgments, receipts, answers to probes | 9.6 | 1 |
| data | 26, of one to three packets each | 3, one for each round trip of a growing window |
| datagrams received | 43 | about 14: four of the handshake, four of onions, a word and five acknowledgments |
| other system calls, in a worse run | 29, a third of them between threads | 2 |

In that run two thirds of all system calls were sends. Reads and writes towards the middles were under a tenth, since a lagging guard already batches those.

**The roofline** is reasoned from that profile. The handshake takes about 0.3 ms, and two passes of AES and the copies 0.15. Eight sends of 15 µs, 60 packets through quinn at 2 µs, and ten onions at 10 µs make 0.35.
That is 0.8 ms, or about two million cycles. The machines have no counter of cycles.

## What was built

A lane is **behind** while its guard has a line, or while it has 64 links and two timers in a row are 10 ms late. Each link is then served at most three times in its round trip, or every 80 ms if that is sooner.
A burst may hold three beats of the link's own pace. An earlier trial used fixed bursts of 32 packets, and doubled the p99 on `edge`. Here `edge` still gets single packets, since its pace allows no more.

## The result

`storm-one-machine` on 32 cores, in turn with 0.6.0, whose lab had [its patch](../../experiments/storm-lab-for-0.6.0.patch). No class was starved. The middle column is from [an earlier day](appointments.md).
The last is `7e742449`, which also has the new reads, cheaper members and a spare route for polls. The next section has beats alone.

| three runs each | 0.6.0 | appointments | now |
|---|---|---|---|
| catch-up, median, s | 21.2, 18.3, 18.1 | 7.6, 7.5, 7.1 | 4.7, 4.7, 4.4 |
| catch-up, p99, s | 28.2, 25.4, 26.2 | 14.5, 13.3, 13.1 | **9.7, 9.5, 9.0** |
| the last waker, s | 35.8, 30.6, 31.6 | | 11.2, 10.9, 14.1 |
| failed fetches, % | 22, 18, 16 | 2.4, 2.4, 2.0 | 1.6, 1.5, 1.6 |
| saved to follower, at worst, s | 17.5, 7.7, 15.2 | 1.0, 0.8, 0.8 | 0.4, 0.4, 0.4 |
| a waker's packets, down; up | 127; 147 | 72; 46 | 64; 38 |
| the read guards' CPU seconds | 16.1, 14.8, 15.5 | 8.5, 8.0, 7.8 | 5.9, 5.9, 5.4 |

The guards are still never idle. Until nine wakers in ten are done they spend about 1.9 ms on each, followers' traffic included, and 36% of that in the kernel. That is 2.4 times the roofline, which would give a p99 of about 3.5 s.

In one run of `storm-deep` the catch-up took 15.8 s at the median and 31.8 s at p99. No follower waited over 1.2 s, and 2.8% of fetches failed.

## Each change

A third of `storm-one-machine`, with 800 wakers and read guards on 0.18 of a core. Four runs at a time shared 32 quiet cores, with three seeds. The lab had only four cores, and called the wakers starved in most runs, so their waits are somewhat its own.
The variants are [a patch](../../experiments/beats-trials.patch).

| | catch-up, p99 in s | the last link is up, s | failed fetches, % | packets up |
|---|---|---|---|---|
| before | 12.6, 10.5, 10.6 | 10.8, 8.8, 8.8 | 1.8, 1.7, 1.9 | 44, 44, 43 |
| A: one `Prove` for a first flight, one call for the guard's, and a called worker repeats its own after 600 ms, not 250 | 12.0, 10.7, 10.3 | 11.6, 9.1, 8.6 | 1.8, 1.8, 1.7 | 41, 43, 42 |
| **B: A, and beats** with bursts of 1.5 | 10.1, 9.1, 9.5 | 8.6, 6.9, 7.5 | 2.1, 2.7, 2.0 | 38, 40, 39 |
| B, and an acknowledgment waits half a beat for the receipt (kept) | 10.2, 8.7, 8.9 | 8.8, 7.0, 6.9 | 2.3, 1.8, 1.5 | 37, 39, 36 |
| B, and bursts of 4 beats (3 is kept) | 9.2, 9.2, 9.2 | 6.8, 7.5, 7.0 | 1.8, 1.7, 1.7 | 37, 39, 38 |
| B, and the door aims at a lag of 60 ms, not 150 (100 is kept, since 80 wastes too much in the door's model) | 9.4, 9.6, 8.8 | 7.8, 8.1, 7.6 | 1.7, 1.6, 1.6 | 36, 36, 36 |
| B, and beats twice as long | 9.6, 9.3, 10.5 | 8.1, 7.4, 8.3 | 2.4, 2.2, 4.4 | 42, 41, 50 |
| B, and an acknowledgment for 13 packets or 50 ms | 9.3, 10.5, 9.9 | 7.8, 7.7, 7.6 | 1.7, 3.2, 2.4 | 36, 42, 40 |
| B, and one thread, on a fourth seed | 8.2, 8.5 | 6.1, 6.4 | 1.2, 1.2 | 37, 36 |

A alone cannot be told from noise, though it saves two packets. The first seed's first wave was slow in all four of its runs.
A guard that is short of CPU only loses by a second thread. The first 48 wakers used to open one, since 16 waiting handshakes counted as a full lane. That is now 128.

## What a beat costs a link

`cargo test -p swarmpost-net beats -- --nocapture` downloads from a guard that has a line but no lack of CPU, on a simulated clock, with 20 seeds. Each figure is a share of the same download without a line.

| | time | bursts |
|---|---|---|
| `mobile`: 75 kB; 2 MB; 300 kB behind a queue of 100 ms | 0.99; **1.07**; 1.01 | 0.10; 0.07; 0.07 |
| `geo`: 75 kB; 500 kB | 1.01; 1.01 | 0.22; 0.33 |
| `edge`: 75 kB; the same behind a queue of 100 ms | 1.00; 0.99 | 0.90; 0.91 |

A guard that keeps up has no beat, so rehearsals do not change.

## Wrong guesses

- **A socket that is never emptied shows that a guard is behind.** Downloads wait for their acknowledgments, so a saturated guard that has let everybody in still empties its socket. Late timers show it.
- **Beats would help a swamped send guard.** In `surge guards` they raised its rate on the same links from 2,858 to 3,066 a second. It kept 0.48 of that at three times the load, against 0.55 without them, in one run each.
- **One loop for all links.** tokio is under a tenth of the profile, and a beat already skips most wakings. Not built.
- **`sendmmsg`.** The time is in routing and in waking the reader, which it would not save. Not built.

## Beats in a crowd, at a guard that keeps up

In [the whole fleet](../testing/where-the-time-goes.md) the read guards' machines were short of packets, but no guard had a line, so only late timers could start a beat.
This is what a capture showed for one of 300 staff who woke together on `mobile` and got 97 kB, on real processes.

| for one waker | measured | floor |
|---|---|---|
| packets of mail, of which 66 were full | 71 | 71, at 1,332 bytes each |
| the handshake, and the probe for the packet's size | 3.6 | 3 |
| receipts and bare acknowledgments | 8.4 | 2 |
| parity, copies and pulses | 0.7 | |
| received: the handshake and onions; acknowledgments | 11; 21 | 9; 4 |
| calls to send | 36 | 8 |

So the packets down are within a tenth of their floor, and only fewer bytes can cut them much. Parity is no waste here, since it needs a window that a waker does not yet have. The waste is in calls and in acknowledgments.
The fleet's "packets" are the kernel's count of UDP sends, in which a batch counts as one. So they are these calls, with those for followers and polls.

`cargo test -p swarmpost-net --test links crowd:: -- --nocapture` wakes 400 workers within 0.8 s on a simulated clock, each for 90 kB in two flights of requests. CPU is free there, so the seconds show only what a change costs.

| on `mobile` | seconds | calls | packets down | up |
|---|---|---|---|---|
| one waker at a time | 1.23 | 50 | 93 | 32 |
| the crowd, with larger steps of bulk, as before | 1.28 | 28 | 93 | 33 |
| A: the beat of a guard that is behind | 1.38 | 17 | 88 | 32 |
| A, and an acknowledgment waits a whole beat for its receipt | 1.38 | 17 | 88 | 32 |
| B: A, and an acknowledgment for ten packets | 1.38 | 16 | 88 | 24 |
| A, and one for 16 packets or 40 ms | **2.17** | 19 | 92 | 21 |
| B, with two beats a round trip; with six | 1.46; 1.30 | 14; 19 | 87; 89 | 24; 24 |
| C: B, and a pass that sends nothing starts no beat | 1.32 | 17 | 89 | 25 |
| **C with six beats,** and fewer acknowledgments only for links that begin in the crowd | 1.26 | 20 | 89 | 26 |

On `geo` the last takes 4.27 s against 4.22, with 54 calls against 102. On `edge` it takes 9.92 s against 9.72, and saves next to nothing. It replaced the larger steps.
An acknowledgment for ten packets costs a lone waker 6%, so calm links keep five. quinn cannot change that number later, and so a link that began in a crowd keeps ten for its life.

On real processes the guard's CPU for a waker fell from 2.74, 2.80 and 2.78 ms to 2.58, 2.46 and 2.52. That is `storm` with 500 readers of 84 kB, in turn, with debug builds on four cores of a busy machine.
The later build had other changes too. With only the beat and the acknowledgments switched, 2.70, 2.64 and 2.66 ms became 2.56, 2.40 and 2.54, and the middles and members did not change.
A short rehearsal of `homecoming-text` gave the same figures on `geo` and `edge`, and none clearly worse in the crowded cell. `curious` printed the same. Neither has a crowd at one guard.

Packets of 1,452 bytes would save four, but the search for that size costs two or three probes and their answers. That was not built.

## Left

The door's words and knocks are still a fifth of the sends. A first window of ten packets makes a waker's mail three bursts, and packets under parity leave one at a time.
At ten times their capacity, send guards do not finish 1,600 handshakes that come at once, and `surge` gives up. They have no line. At three times, they received about twice the bytes that they served, by one capture. Refusals explain a quarter of that, and repeats probably the rest.
