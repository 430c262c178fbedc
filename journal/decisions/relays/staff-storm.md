# What a staff waking costs a guard and a hot swarm

[The whole fleet's storm](../testing/where-the-time-goes.md) took 14 s at the median and 26 s at p99. This entry looks for what can be taken off each waker, and says what stands in the way of a calm network's 3 s.

## The read guard's roofline

| for one waker of `storm-staff` | measured | floor |
|---|---|---|
| mail: ten messages and 25 posts | 75 kB | the same |
| the changes to the book; to `all-staff` | 24.2 kB; 9.8 kB | the same, in today's formats |
| packets down; up | 100; 52 | about 88, which is those bytes at 1,332 to a packet and a handshake; 18 |
| calls to send, with the guard slowed by `strace` | 48 | 8 |
| CPU | 2.9 ms, 37% in the kernel | 1.0 ms, or 2.5 million cycles: [the earlier roofline](beats.md) with 40 more packets and 50 kB more |

So the packets are within a seventh of their floor, and the CPU is three times its own. Its profile is as flat as before: sending 16%, receiving in quinn 18%, the handshake's TLS 6%, the relay's logic 5%.
At the floors, 2,400 wakers on 0.54 of a core would take 4.4 s. The fleet's seven machines, at 36,000 packets a second each, would take 14 s. **Only more read guards, or fewer bytes, can bring the fleet near 3 s.**

## Each change

| change | gain alone |
|---|---|
| After a new key, a group is asked for as much as before it | Three or four requests become two, for the readers whose link had meanwhile been timed as slow. Those were half of the wakers in a twentieth of the fleet. Mimes always asked so, so no storm of theirs shows it |
| A beat hands the kernel together the packets that it makes one by one, under parity or with a probe's repeat | 37 calls become 12 for 75 kB under parity, in the same time and with the same packets. A link without either gains nothing |

The first was found in a history. The second request was sized by a rate that had been measured on short answers, so it brought 12 kB of the 27 that waited, and the rest took a gap and a new search for the end.
In the simulator, seven such mornings took the same to the millisecond on `mobile`, `geo`, `edge` and `awful`. At 256 kbit/s the median was 2.09 s against 2.11, and the worst 2.42 against 2.20.

## The hot swarms

A profile of the members of `all-staff`, under 1,000 mimes in a debug build, has no function above 5%. A read costs about 0.4 ms in the fleet, and each waker makes two. So each of six members needs at least 5 core-seconds.

| option | worth | verdict |
|---|---|---|
| Encode a page once | Building and encoding replies is under 10% of the profile | Not built |
| Skip the check of a signature that an old key made | 3% | Not built. It needs a hint on the wire |
| Fewer bytes of the book | 82 changed rows are 82 slots of 145 to 465 bytes, sealed, and each shelf's hash needs all of them | Needs a log of changes in the book's format |
| Read the book a minute later in a crowd | A fifth of the storm's packets | No. A `sync` must know of revocations before it prints ([N4641](../../bugs/N4641-sync-trusts-a-revoked-device.md)), so only the lab's figure would gain |
| Let the first read bring posts under the new key | Half of the reads | No, [as before](../groups/cheap-waking.md#what-was-not-met-a-new-key): a revoked device could watch the posts' sizes and times |
| **Read copies** | The only option that divides the load | **Not built** |

The smallest design for copies that was found: any storage node of another swarm ends the reader's onion, and passes the bare request to a member over its one connection, together with all that came meanwhile.
Equal requests share an answer, which is still newer than each of them. The member is spared the onion, the signature and a write to each of a hundred middles. It changes the choice of paths and whom a failure blames, and so needs a review of its own.

The lab's book has no earlier leavers. After a year's 15,000, each of the day's 41 changed slots of the open shelf holds about 15 addresses, which is 20 kB more for every waker.

## The guards' window in the fleet

In a run of the whole fleet at `1231bd23`, 14 read guards were sampled every 4 s. Each sent about 8,000 onions, of which it first held 2,000 to 6,600.
In the first 8 s the quickest sent 880 a second and the slowest 270, which would be [the least window](../testing/whole-fleet.md#changes) of 128 over half a second. Two guards on one machine differed threefold, and four still held new onions after 11 s.

| least window | a text's longest wait in `crowded_fleet.rs`, s | newest mail's | a group's |
|---|---|---|---|
| **128**, as first measured | 0.73 | 1.3 | 8.8 |
| 192 | 0.78 | 1.3 | 8.6 |
| 256 | 0.94, which fails the test | 1.5 | 8.6 |

It stays. A window is at its least only while pongs are late, so a queue stands somewhere, and a larger one would most likely only lengthen it. That was not tried on the fleet.
The window grows and shrinks in proportion, so guards that share a machine never even out. Growth by a fixed step would mend that, but would not end that machine's storm sooner. Not built.

## Wrong guesses

- **The record's read is slow because the record is large.** Building its pages is about 2% of a hot member's time.
- **The mimes' impatience explains the doubled reads in the fleet.** They did ask again for answers that waited behind a download. But mending that took only 126 packets to 118 on `edge`, beside whole workers' 122. Their clients' second read link, and second read of the book before a first post, are the likelier rest. That was not measured.

## The storm's targets, apart from the fleet's

| | target | reached |
|---|---|---|
| `storm-one-machine`, p99; failed fetches | half of 0.6.0's; under 2% | Met [earlier](beats.md): 9.0 to 9.7 s against 25 to 28; 1.6%. Not run again |
| saved to follower, at a third of that CPU | 5 s | Met earlier: 1.2 s. The fleet's hot swarm broke it |
| guards' goodput at 3 and 10 times | 0.9 of the peak | **Missed.** See [where the CPU goes](overload.md#where-a-swamped-guards-cpu-goes) |
| a waking after changes | 9 onions, two round trips | 9 and two after enrolments. [11 and three](../groups/cheap-waking.md) after a revocation |
| no hot swarm | | **Missed** here. [A later entry](../storage/hot-swarms.md) found other limits than the want of read copies |
| a burning site; a stall | 10 s more; normal after 3 s | Met [earlier](failures-at-the-peak.md) |
| `curious` | no more than before | Its output is the same with and without the first change above. It has no crowd, so it does not reach the second |
