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

- It has no knocks, probes, sketches or second member, and its timers are fixed. It would understate a collapse that those feed. The report compares its packets and median wait with the whole workers' in every run.
- Its client opens a read link of its own with its first send, and then has old records, so its posts take a round trip more. That load is the lab's, and is counted against the network.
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

## Setting up

The two large records went up one piece for each round trip, which was two minutes of every run. The pieces now follow each other on one path, 16 at a time. `storm-staff` is then ready after 77 s, not 192.
