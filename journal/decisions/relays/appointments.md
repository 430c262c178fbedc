# Appointments at a crowded read guard

[The protocol](../../../docs/protocol/appointments.md) says what was built. [Where a storm's time goes](../testing/storm.md) has the phases and the limit.

## The problem

A read guard that is short of CPU answers late. Late answers bring probes, repeats and new dials, so a waker cost it twice as much: 125 packets down and 145 up, where a calm one takes 62 and 30.
Connected followers waited in the same queues, for up to 30 s (N4021). The guard already gave handshakes only the time that its links left. That could not work, since a handshake is a third of a waker's cost, and the rest comes half a second later.

An earlier trial had the guard name a time before the handshake, at a rate that was set by hand. It halved the p99, and left the rate, forged addresses, followers, browsers and TCP open.

## The result

Release builds on 32 cores, in turn with 0.6.0, whose lab had [this patch](../../experiments/storm-lab-for-0.6.0.patch). Each cell has all three runs, in seconds. No class was starved in any.

| | 0.6.0 | appointments |
|---|---|---|
| *`storm-one-machine`: 2,400 wakers, and read guards on 0.54 of a core* | | |
| catch-up, median | 20.4, 19.5, 18.8 | 7.6, 7.5, 7.1 |
| catch-up, p99 | 25.7, 25.4, 25.4 | 14.5, 13.3, 13.1 |
| a waker's first message, median | **5.3, 4.5, 3.8** | 6.4, 6.2, 5.7 |
| the same, for the last waker | 23.0, 27.1, 25.2 | 13.8, 12.5, 12.0 |
| saved to follower, at worst | 16.6, 3.7, 14.6 | 1.0, 0.8, 0.8 |
| a waker's send, p99 | 1.7, 2.6, 1.4 | 1.4, 1.4, 1.3 |
| failed fetches | 23%, 19%, 20% | 2.4%, 2.4%, 2.0% |
| a waker's packets in the whole run, down and up | 124 to 127; 138 to 146 | 71 to 73; 45 to 47 |
| the read guards' CPU seconds | 15.0, 15.3, 14.8 | 8.5, 8.0, 7.8 |
| *`storm-deep`: a third of that CPU for each waker, until 37 s after they wake* | | |
| saved to follower, at worst | 29.7, 30.6, 10.1 | 1.5, 2.7, 2.7 |
| texts that the checker calls late | 57, 116, 8 | 0, 0, 0 |
| catch-up, median | 37.9, 37.6, 37.7 | 19.6, 21.7, 31.1 |
| catch-up, p99 | 47.9, 48.4, 53.0 | 35.5, 37.0, 40.5 |
| failed fetches | 20%, 27%, 21% | 1.7%, 4.7%, 8.6% |
| *Calm: the same with 400 wakers, and no limit on the guards* | | |
| catch-up, median; p99 | 1.2; 3.0 to 3.3 | 1.2 to 1.3; 3.2 |
| packets down; up | 62; 30 | 62; 30 |

The targets were half of 0.6.0's p99, under 2% of failed fetches, and 5 s for followers. The last is met. The first two are missed narrowly: 0.52 of the p99, and 2.4%. A calm network fails 1.4% of its fetches, from lost hops.
The median waker's first message is 1.7 s later, since everybody used to get a little at once.

The third run of `storm-deep` is much worse than the first, and was not traced. Those guards serve about 11 wakers a second, so the 48 who walk in at once are over four seconds of work, and the least rate is half of all that they can do.

A crowd by TCP was run three times, with no control: 800 wakers whose UDP is blocked, and guards on 0.18 of a core. The catch-up took 5.9 to 6.2 s at the median and 10.7 to 12.5 s at p99. Under 1.8% of fetches failed, and no follower waited over 0.4 s.
Those wakers' sends took 6.9 to 8.8 s at p99, which was not traced. Each of their two links first has to find that UDP is blocked.

## A time to return, or a call

The plan was a ticket with a time sealed in it, so that the guard keeps nothing. But a crowd arrives within a second, before the guard knows its rate, and so every time would be handed out at the first guess.
Numbered tickets with a moving counter mend that on paper. Then a rate that rises finds the next holders asleep, sees no lag, and rises further. Neither was built.

So the guard keeps a place of about 100 bytes for each proven address, and calls the next in line. A new rate takes effect within one round trip, either way. The time that a worker is told is only its fallback, and what it shows to its user.
The same line holds connections by TCP and from browsers.

## The rate

| design | rule |
|---|---|
| **mean** | The mean rate of the last 4 s, times a factor that falls with the lag |
| integral | The rate is multiplied by a power of the target over the lag at each look, with a brake while the lag is long |
| AIMD | 50 more each second while the lag is short, and half each second while it is long |
| gate | 1,000 a second while the lag is short, and 5 otherwise |
| fixed | Set by hand, as in the earlier trial |

They are in [one patch](../../experiments/appointments-rival-rates.patch), chosen by environment variables.

On real processes they are hard to tell apart. These are single runs of a debug build on a busy machine, with 800 wakers and two guards on 0.16 of a core. A star marks a run in which the lab was starved.

| design | catch-up, median / p99 | follower, at worst | packets up |
|---|---|---|---|
| none* | 12.2 / 22.8 | 6.6 | 99 |
| mean, with a target of 80 ms | 6.1 / 11.6 | 0.5 | 37 |
| the same with 40 ms*; with 200 ms* | 7.3 / 14.0; 6.7 / 12.6 | 0.5; 0.7 | 33; 36 |
| the same with 200 ms, counting the time since the thread was last idle as lag | 6.1 / 11.9 | 0.8 | 35 |
| integral* | 6.8 / 13.4 | 0.5 | 34 |
| AIMD* | 5.4 / 10.8 | 0.7 | 35 |
| gate | 6.8 / 11.5 | 0.8 | 42 |
| fixed at 40* | 6.9 / 12.9 | 0.7 | 35 |

AIMD won there because its step suits a guard of that speed. A guard has no setting, so the choice was made on the model in `door/tests.rs`, across speeds. Each cell is the seconds wasted on a crowd that is ten seconds of work, and then the worst lag.

| wakers a second | mean, 80 ms | mean, 200 ms | integral | AIMD | gate |
|---|---|---|---|---|---|
| 25 | 0.5; 0.3 | 0.1; 0.5 | 0.8; 0.4 | 0.6; 1.2 | 0.1; **5.8** |
| 300 | 0.7; 0.4 | 0.2; 1.0 | 1.0; 0.4 | 2.3; 0.2 | 0.9; 0.4 |
| 1,500 | 0.9; 0.5 | 0.5; 1.1 | 1.0; 0.5 | **8.6**; 0.8 | **5.4**; 0.3 |
| 6,000 | 1.2; 0.4 | 0.8; 0.7 | 1.2; 0.4 | **14.4**; 0.7 | **45**; 0.2 |
| 400, and then 100 | 3.0; 1.0 | 0.5; 2.1 | 4.7; 1.7 | **15.9**; 2.8 | 5.0; 1.5 |

The mean ships, with a target of 150 ms, which lies between the two and below where followers begin to probe. It has since been [lowered to 100 ms](beats.md). The integral is close in the model. On a real guard it wound down to 6 a second while the first backlog drained, and took four seconds to find 40 again. The mean remembers that the backlog was work done.

## Wrong guesses

- **An open door needs no rate.** At 10,000 a second, half of the crowd was in before the starved thread had looked at its lag once. Now an open door earns turns only up to its next look, and lets in 48 at once.
- **Timers show the lag.** They were 20 to 60 ms late while handshakes waited 400 ms. The wait of the oldest handshake is the sensitive sign.
- **The time since the thread was last idle would be a better sign.** It was no better, and needs a hook in the runtime.

## Other choices

- **Returning workers prove their address too.** That costs them two round trips in a storm. Letting them skip it would give forged addresses the front of the line.
- **A worker with an outbox gets no better place.** The read guard would learn when its workers send, and it already sees who is pushed what. So a post that needs news of revocations waits for its author's turn, urgent or not.
- **A write to the worker's own swarm** is put off from the read at its turn, as from any first read. It is not put off during the wait.
- **Browsers wait after their handshake.** A page could read a wait from the answer to its knock, but could not show its place in a handshake. A crowd of browsers therefore still costs all its handshakes first, paced, and meanwhile waits in silence. No such crowd has been measured. [Followers pass it](returning-by-tcp.md).

## Cost

About 1,300 lines, without tests, and no mechanism removed. A worker who waits pays two round trips, a second first flight of 2.5 kB, and two small packets every 4 to 12 s. A guard with no crowd sets no timer, and pays a few hashes for each new link.
