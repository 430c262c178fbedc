# One duty for each relay host

## The problem

[Relays and storage are different hosts](roles.md), but at `dcf1e50` every relay was a guard for all of a worker's requests, and a middle for others.
[The curious node](curious-node.md) showed what one relay could do with that: in light traffic with push, it paired sender and recipient in 43 of 85 guesses.
The client also needed rules about scouts and former guards, so that a relay which had seen its address would not be its middle, and they had holes.

## Options

Only the last was built (`366bf21`).

| option | what goes wrong |
|---|---|
| delay and mix at the guard | hiding a push among others takes seconds on a quiet guard, and the promise is five |
| pad every push to one size | times alone still pair them, and photos are 82% of the bytes |
| each worker keeps separate guards for reads and sends, from one pool | a relay is one worker's send guard and another's read guard, so it still sees both ends |
| **a duty for each host** | a second link, and six relay hosts where four did |

With duties the best relay is right 3 times in 58, which is chance. Scouts, former guards and the stored list of them are gone.

## The second link

It opens at once with an outbox, or a second after the first answer, and is then silent: no byte in an hour (`a_send_link_is_silent…`). A one-shot `fetch` never opens it,
and a one-shot `send` opens no read link. It turned out to be the witness that [the failure detector](../link/failure-detector.md) needed.

Its cost is a handshake of about 10 kB for each spell online. A quarter of `peak` (750 workers, 28 nodes, 120 s, dev builds on a busy machine, run side by side):

| | `dcf1e50` | with duties |
|---|---|---|
| median send wait: `mobile`; `geo`; `edge` | 0.476; 1.038; 0.995 s | 0.486; 1.041; 1.008 s |
| p99 | 1.17; 2.36; 2.61 s | 1.22; 2.93; 2.75 s |
| link bytes for each plaintext byte on `mobile`, over 240 s | 3.1 | 3.9 |

That last share shrinks as a spell gets longer. For a worker who is online for half a minute at a time, the second handshake and its [copies](../link/failure-detector.md#sending-twice) make it 2.8 times the bytes.

**A wrong guess.** The first version put a send off after *any* read of the worker's own mailbox. In that run, with three swarms, a third of the sends went to the sender's own, and pollers were
inside the delay for a twentieth of the time: hence the p99 on `geo`. A routine poll is independent of when its owner writes, so it shows nothing. Now only the first read on a link, or one that was asked for, holds a send (`4c327d3`).
The machine was too busy to measure the tail again.

## What is only blunted

- **The author.** A member's right guesses fell from 38 of 50 to 57 of 200. A longer delay would do better, and the user is waiting for it.
- **The mark.** Replies above 1 KiB are padded to whole 2 KiB frames, for about 1 kB each. That leaves 8 sizes below 16 KiB where there were 56. Powers of two would leave 4, but need empty frames,
  and a guard would still pick the rarest. Neither helps on a quiet guard, where the time alone is enough.
- **Outages.** A read guard still sees who keeps asking while one swarm is down.

## Finding the network again

A guard of the wrong duty still gives the map, so that any surviving guard will do. The invite's name raised a problem: nobody knows which key should answer there, and the hello holds the pass.
So the worker shows a hash of the pass and the key that answered, which is useless at any other relay and buys only the signed map.
