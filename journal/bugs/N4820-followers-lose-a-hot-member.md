# N4820: in a storm, a ninth of a large group's followers had a post 6 to 19 s late

Status: partly fixed

**Found** in `fleet-staff`, on 2,000 nodes. 40,000 staff woke at 248.9 s and read one group from one swarm of six. A post was saved at 252.2 s, and about 1,000 of the 9,000 followers had it late.
The largest heap of any member was 557 MB.

## What the history shows

The members' own counters were lost but for one's, so the cause is inferred from the 90 followers and 398 wakers whose histories were whole.

- Every late follower had lost its subscription and asked again. The others had the post within 2.6 s.
- They lost it in two bursts of 13, at 252.7 to 253.1 s and at 253.5 to 254.4 s. That is one member's share each.
- **The first guess was [N4342's rule](N4342-starved-member-pushes-late.md)**, by which a middle leaves a member whose frames come late. But that ends the crowd's reads too, and in those seconds one waker of 398 failed so.
  The first burst also came before any frame of the storm could be 3.5 s late. Ten such failures at 256 and 257 s show that the rule did act later.
- Only a member ends subscriptions and nothing else. It does so when it has had no proof of freshness for about 3 s, and the first burst came 3.2 s after the crowd.
- Asking again took 2 to 10 s. So did the wakers' reads of quiet mailboxes that began in those seconds, so much of that wait was at the guard, where a group's read stands behind the whole crowd.

**The likely cause.** A member wrote replies as fast as its core allowed, whatever its links took. One sent 618 MB, at about the rate at which those machines drop packets.
A stream's first 16 KiB go in short frames, which no push or stamp passes, and each connection could queue 96 MB. Its questions to its peers crossed the same full uplink.
The heap was probably those queues, though its peak is for the whole run. The large records alone, with no crowd, took no member past 57 MB on one machine.

A run on one machine, with the same record, 2,000 wakers and 300 followers, lost no subscription. It has no uplink to fill, and the lab runs out of cores before a member does.

## The fixes

| change | alone, in a test | price |
|---|---|---|
| A connection tells its node when 64 KiB of replies wait behind an unfinished write. That middle's long reads then stay in the queue, and its backlogs stand still | 200 readers get receipts and no reply, while a push, a returning follower and an empty mailbox's read go through. A link holds about two turns' replies, at most 1 MiB | A neighbour's long read waits too, in turn with the crowd |
| Beside a crowd, a member renews its subscriptions' proof at 0.5 s, and starts no read while it is over 1.25 s old | With 3,000 readers and an uplink of two thirds of what the member can write, the subscription lasts and a post takes at most 1.7 s. Without it the member ends the subscription after 8.9 s | The uplink idles while the proof travels. If proofs are late for another reason, the crowd moves only half of the time |
| A subscription from within four items of the end has its own lines and share | Behind 1,000 followers with backlogs it is served within 0.4 s | A turn may start 32 reads, not 16 |
| A worker asks for a lost subscription at the priority `Newest` | It passes a guard that holds all groups' onions for a minute | That group's pushes then rank with the worker's own mail. The guard saw the old stream end, and learns no more |

The first bounds memory, but sixty connections still keep an uplink full. The second needs no knowledge of what is full, so it covers a starved core or disk too.

**Not chosen.** A longer grace before subscriptions end would break the five seconds for a member that is cut off. One limit on all of a node's queued bytes would let one frozen middle stop every read.
Keeping a doubted subscription open while its follower asks elsewhere would be better than ending it, but needs a new reply.

**Left.** One run at full size has since had these changes, with [a bound on the whole uplink](../decisions/storage/hot-swarms.md), and its followers kept their five seconds. No site burnt in it. A follower that wakes with the crowd still waits behind it ([K30](K30-hot-group-posts-late.md)).

**Tests:** the member's `clogs`, the links' `a_node_hears_when_its_replies_pile_up…`, and the simulator's `storms::a_follower_that_loses_its_member…`.
