# A rolling restart left a follower of many groups deaf

Status: fixed

**Found by** the tester of links (a model). After the middles and members had restarted one at a time, a follower of 200 groups showed almost nothing for over 100 s. Two outages of its swarm did the same with 60.

**Cause.** Each subscription that a middle or member ended was charged again, however long it had worked. The reserve went below zero, and refunds then paid that debt instead of the bucket that they came from.

**Fix.** A subscription that has been open for 4 s is opened again for nothing. A refund goes back to where it came from, and the debt has [a floor](N49-budget-runs-into-debt.md).
While a swarm is down, one subscription tries it at least every 4 s, whatever the budget holds. Each repeat that works lets four more go. The worker's own mailbox goes first.

**Cost.** An hour without a quorum costs a follower about 790 kB, where it was 380 kB. A down swarm's members get a try from each follower every 4 s.

**Tests.** `reaching::resuming::a_follower_of_many_groups_…` (two) in the simulator.
