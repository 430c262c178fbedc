# Mimes: a crowd that the lab can afford

## The problem

No storm of staff was valid. A second run of `storm-staff` on 32 quiet cores gave the same p99 as the first, 14.9 s, and the report again called both waking classes starved.
The lab spent 50 ms on each waker there, and 75 ms on the cluster, where the whole fleet's run can afford 25.

## Where a thin waker's 45 ms go

From a profile of 150 thin wakers in a release build.

| | share |
|---|---|
| storing letters | 12% |
| opening them: signatures, keys, decompression | 8% |
| groups' records, their authors and keys | 10% |
| looking for work in the store, at each step | 12% |
| sealing onions | 6% |
| the link and its emulated radio | 17% |
| files | 5% |
| SQLite, across all of these; compiling statements alone | 30%; 9% |

| option | gain | verdict |
|---|---|---|
| Compile each statement once. A bound `LIMIT` had SQLite compile it at every use, and the cache held 96 | 9% to 7% of the profile | Kept, since real devices gain too |
| Thin workers store no posts, and share the opening of each | About 13%, by the profile | Not built. It needs switches in the shipped store |
| Whole workers on threads of their own | No CPU. A whole one rewrites its book in one step of over 0.1 s, which held up a hundred thin ones | Kept |
| **Mimes** | See below | Kept |

No cut inside the client reaches a third, since the profile is flat.

## What a mime is

It dials a read guard through the worker's emulated link, waits in the real line, and seals the requests that its client would: seven fetches, the list, the book once `all-staff` has changed, a second fetch after a new key, and files' parts.
It takes its keys and cursors from that client. It writes when each message has arrived, and opens none.

What it gives up:

- It has no sketches, avoids no node that has failed, and its timers are fixed. At first it also had no knocks, probes or second member. The report compares its packets and median wait with the whole workers' in every run.
- At first its client opened a read link of its own with its first send, and then had old records.
- The first version opened no send link, and asked again for reads that only waited behind a download. The whole fleet was first run with it.
- The checker sees these workers' reading only in the final drain.

In a calm run of 120 mimes beside 20 whole workers, they took 121 packets down and 55 up against 118 and 61. Their catch-ups were 1.19 s against 1.25 at the median, and 4.1 against 3.9 for the last.

## In a storm they are too heavy

One run of `storm-staff` with mimes, on 32 quiet cores, **was not valid either.**

| | mimes | whole workers beside them | thin workers, in the earlier run |
|---|---|---|---|
| catch-up, median / p99, s | 6.9 / 19.9 | 7.0 / 15.3 | 7.7 / 14.9 |
| packets down; up | 126; 63 | 96; 50 | 100; 52 |
| a step's wait for a core, in the worst second | under 25 ms | 49 ms | over 25 ms |
| the read guards' CPU seconds | 13.0 | | 8.6 |

So mimes are no longer starved, but they overstate the guards' load by a third or more, and a storm of theirs gives an upper bound. Two in five of them sent something, and so their clients took a second turn at a read guard. That is the likely cause, and was not traced.
`storm-staff` therefore keeps its thin workers. It has not been run with them since the whole ones got threads of their own.

## The cause

The second read link was the smaller part. Splitting one run's workers by whether they had sent anything showed the larger: a mime that never sent took 79 kB, and one that did took 142 kB, against a thin worker's 83.
The lab handed each client its groups while its engine ran. An engine reads a group that it has just joined, whatever its mode. So with its first read link, each sender's client fetched every group again, with the record of `all-staff`, its posts and the book.
In the fleet, about half of the wakers send within 25 s of waking. That is very likely most of the hot swarms' doubled reads there, which an earlier entry put down to impatience.

| 150 mimes beside 150 thin workers, packets down; up | mimes | thin workers |
|---|---|---|
| before | 158; 92 | 119; 82 |
| the client borrows the mime's read link, and is handed its records | 140; 84 | 115; 84 |
| it also starts on a filled store, and mimes have a client's timers (a shorter run) | 84; 53 | 88; 58 |

The last two rows also have [the book's log](../groups/book-log.md). Each is one run on shared cores.
Taking the client offline after each send was weighed too. It needs no door in the dialler, but makes every send a cold one.

Three more differences showed on the way:

- A mime waited 10 s if a guard's receipt was lost together with its onion's first route, and 21 s for an answer that stopped. Its p99 was 12.6 s where thin workers had 6.9. It now has a client's timers, keeps a late try open, and asks a second member after 1.5 s in a queue: 5.7 s against 6.2.
- It left a guard only when the link closed. It now probes and knocks. With a site of five burnt 0.7 s into the waking, the last of 100 mimes took 9.6 s, and the last of 100 thin workers 14.1 s. Those were starved, and took a quarter more packets.
- It read the book at the priority of files, sent its handshake once, and shared one map with all other mimes, so that it missed updates' bytes.

**At full size** they were then alike, in one run of `fleet-staff` at `1231bd23`: 338 packets down against the whole wakers' 343, 212 up against 235, and a median catch-up of 10.3 s against 9.8.
The report still called the wakers starved, with 0.46 s for a step in the worst second. It also still called the offline thin workers unlike their ten whole ones, which was not traced.

**The check for `unlike`** fired by chance on small classes, since a few photos move a small sample's mean far. A difference in packets must now also be over three standard errors. With 398 whole wakers that decides only if packets scatter by more than their mean.

## Followers after a fire

The checker excused followers until a fault had ended, and a fire never ends. Deaths for good now count as ending after 5 s, so a follower is owed its text 10 s after the fire, plus its own link's time. The promise names no figure for the takeover, so that is judgement. Two destroyed nodes excuse nothing.
In the small fire above the longest wait was 5.3 s.

## Setting up

The two large records went up one piece for each round trip, which was two minutes of every run. The pieces now follow each other on one path, 16 at a time. `storm-staff` is then ready after 77 s, not 192.
