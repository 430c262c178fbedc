# N4342: with no CPU to spare during a move, a follower had a text after 8 s

Status: fixed

**Found** in [a starved run of `storm-and-churn`](../decisions/relays/failures-at-the-peak.md), 11 s after six nodes had joined. Two texts of 6,946 were late, both for one follower. Workers' own steps waited up to 1.1 s for a core.

**Trace.** The first text was saved at 154.9 s. The follower got pages without it at 156.1 and 158.1 s, and five pages at once at 163.2 s. No fetch of its own failed.

**The first guess was wrong,** as far as the simulator shows. It was that the subscription's member had fallen seconds behind its leader. But such a member has no fresh proof, and declines its subscriptions within 3 s.

Each row is the longest wait from a text's acknowledgment to its being shown, with two texts a second. Each size of fault had 16 runs: on 6 and on 18 storage nodes, with the subscription at the leader and elsewhere.

| The subscription's member | Longest wait, in s |
|---|---|
| hears all other members 0.9, 1.8 or 4 s late | 2.9 |
| hears the leader, or all, later by 0.3 or 1.5 s each second | 2.9, but see [N4520](N4520-leader-that-hears-late-keeps-the-lead.md) |
| takes up to 1.5 or 8 s for each job at the disk, as does one other | 2.9 |
| retires with all its swarm, to nodes whose jobs take up to 0.3 s | 0.6 |
| has one turn every 1.1 or 1.9 s | 3.7 |
| has one turn every 2.6 or 3.3 s | **6.5** |
| reaches the middles later by 1 s each second | **12.4**, when the run ended |

So there are two ways to break the promise. Which of them the run met, if either, is not known. Five pages at once suggest the second, since a member that applies late puts a mailbox's texts in one page.

## The first fix: a member declines after a long stall

A member that found its shard stale allowed 750 ms for recovery, counted from that moment. Its one turn answered the middles' pings, so only the turn after the next stall declined the subscription.
So a member that had stood still for 2.1 s, and woke to entries that it had not applied, was made to decline that shard's subscriptions at once.

| One turn every | 2.2 s | 2.6 s | 3.0 s | 3.3 s |
|---|---|---|---|---|
| longest wait in 16 runs, before | 4.3 | 5.1 | 5.9 | 6.5 |
| after | 4.3 | 2.5 | 2.9 | 3.2 |

A stall of 2 s and then one of 3.3 s still gave 5.2 s, and late replies were untouched. No threshold at the member can do, since it cannot know how long its next stall will be. That rule has been removed again.

## The fix: a frame counts for when it was written

A relay judged a peer by when its frames came. Both faults keep frames coming, while what they vouch for grows old.
Now a node puts its monotonic clock, a **stamp**, before its replies and pongs to a relay, at most four times a second. The relay counts its 3.5 s of silence from when the last frame was written.

- **No clocks are compared.** The quickest stamp is taken for no wait. A slow clock looks like growing lateness, which brings a ping, and the pong's round trip then bounds the wait. A relay that has itself stalled starts afresh.
- **A member gives no stamp for 250 ms after a stall** of 0.6 s, so one turn between two stalls vouches for nothing.
- **It serves both hops.** A guard judges a middle in the same way. A stamp is never passed on, so a guard learns only the middle's own clock.
- **A busy link keeps its circuits until it is about 3.5 s behind,** with the slack of a crowded fleet on top. Dropping them sooner would turn a queue into repeated work.

| option | verdict |
|---|---|
| Ping every peer every 2 s, whatever it sends | It needs no clock, but undoes the saving of the members' signs of life. It also counts the queue towards the peer, which delays no push, and drops a link that is only 1.5 s behind |
| A clock in the sign of life alone | That comes every 1.75 s, so a link that is 1.75 s behind would look like one that has stopped. Middles give none |
| The worker judges, end to end | Its link would carry a frame for each subscription, and its guard would see them |
| **A stamp with frames that leave anyway** | About 12 bytes, and no further write or waking |

**Cost.** A relay handles up to four more events a second from each peer that is answering it. That was not timed.

**Tests:** the simulator's `reaching::laggards`, in which every wait is at most 5 s. Its faults are a member or a middle whose frames fall behind by 0.6, 1 and 3 s each second, a middle or a guard that hears all its peers ever later, and three patterns of uneven stalls.
