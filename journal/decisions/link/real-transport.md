# Driving QUIC ourselves, and simulating the real transport

## A stream that stopped for good

In 4 of 48 storms of large downloads a guard's stream stopped, with a full window and nothing in flight. quinn's runtime sent packets from a task of its own,
so our window had to count bytes that it had handed over and guess their headers. The guess was 23 bytes a packet too high, and was cleared only when quinn said
that it had run dry.

| option | |
|---|---|
| a better guess, or a timer that clears the count | small, and leaves a count that can drift |
| drive `quinn-proto` from the link's own task | chosen. The window counts packets that have left and hold stream data, and each of those is acknowledged or declared lost |

The second also removed a task and a lock for each connection, and gave us each packet as it leaves, which all of [the first seconds](first-seconds-of-a-link.md) needed.
With the same controller, the links' tests gave the same figures to within 1% (90 s down on `geo`: 1.060 of the floor before and after).

**The stall was never reproduced in a test.** Twenty storms of 8 to 300 downloads at a starved guard all ended on the old code. Two runs that did fail turned
out to have fallen to TCP and met the test's limit on handles. The test stays, but it has not been seen to fail.

Two things had to be kept by hand. A link whose owner is busy must go on acknowledging, or the other end takes a slow disk for a bad link (`Wire::meanwhile`).
And pacing by a base round trip with a floor of 10 ms held loopback to 1 MB/s, so links that short are not paced.

ECN is no longer advertised. Obeying a mark would need a controller that slows down for loss, and ours is built not to.

## The last of 2,400 readers

One took 17 s where the p99 was 2.8. It was not seen again in that rig, so this is inference. In 4,000 cold starts on a simulated `edge` the worst took 17 s
too, and each of QUIC's timers doubles from three round trips or a second, so a few losses in a row at a full socket are enough. On `geo` the worst of 4,000 went from
11.2 s to 6.0, and on `mobile` from 2.2 s to 0.85, once handshakes were repeated on our own schedule. The stalled window is the other candidate.

## One model of a bad link

There were three: the lab's, the links' tests', and the simulator's, which had no congestion control, handshake bytes, copies or TCP. The lab's became
`swarmpost-radio`, and stands before any sockets. The simulator starts a tokio runtime with a paused clock for the first worker that has a profile, and runs it up
to each of its own events. Storms use plain links and never start one.

A transport without I/O would have needed no runtime, but the dial's race and TCP would have had to be rewritten, and the runtime costs little: a worker's catch-up
on `edge` takes about a second of CPU, most of it the client's.

`swarmpost-lab rehearse` agreed with the lab at once: 11.6 s for the newest 50 on `edge` in `homecoming-text` against 11.3, and 48 s for everything against 47.

**Nine of 58 worker tests failed on the real transport**, so the old model had flattered. The worst: a device that is killed every few seconds fetched 2.06 times its mailbox,
where the model said 1.25, since each start overflowed the queue. The newest 50 in 25 groups on `edge` took 11.7 s against a limit of 7.
Five pass on it now, with their limits unchanged. The other four keep the idealised link, and `docs/testing/simulator.md` has their figures.
