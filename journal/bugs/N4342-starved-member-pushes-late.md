# N4342: with no CPU to spare during a move, a follower had a text after 8 s

Status: partly fixed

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

## Stall after stall: mostly fixed

A member that found its shard stale allowed 750 ms for recovery, counted from that moment. Its one turn answered the middles' pings, so only the turn after the next stall declined the subscription.
Now a member that has stood still for 2.1 s, and wakes to entries that it has not applied, declines that shard's subscriptions at once.

| One turn every | 2.2 s | 2.6 s | 3.0 s | 3.3 s |
|---|---|---|---|---|
| longest wait in 16 runs, before | 4.3 | 5.1 | 5.9 | 6.5 |
| after | 4.3 | 2.5 | 2.9 | 3.2 |

**Left:** a stall of 2 s and then one of 3.3 s gave 5.2 s. So did stalls of 3.3 s in a shard whose only text came after the leader had stopped sending to the member.

Two wider rules were not tried. Declining after every long stall would have all followers ask again when every node has stalled, which their subscriptions now outlast. Declining after shorter stalls would do that to a large group on a starved member.
**Cost:** after a single long stall of a busy shard's member, its followers ask again where they might have stayed. That was not measured in a storm.

## Replies that fall behind: open

A middle judges a member by silence alone. If the member's frames keep coming, each later than the last, the middle never pings it, and the member sees nothing amiss.
A sign of life that carried the member's clock would show the lateness at no cost in frames. A crowded fleet would then need slack, as it has for silence. A guard judges a middle in the same way, which was not tested.

**Tests:** the simulator's `reaching::laggards`. Its `open_n4342_…` is expected to fail.
