# The budget's loans together passed 1 MB an hour

Status: partly fixed

**Known** from a measurement of 1.05 MB in a swarm's outage over TCP. No test checked the loans' sum.

**Cause.** Each kind of loan was sized to fit the budget alone, and what goes below the debt's floor is forgiven. A follower's tries took 0.92 MB, and a waiting send's own tries came on top: 1.04 MB in the simulator.
A quiet minute also made a relay that had always failed look new again, so such dials spent the reserve beside the loans.

**Fix.** While a follower's rounds show that a swarm, or every middle, is out, other work for it waits for them. Rounds are 3.9 s apart, where they were 3.8. Dials to frozen relays, and to guards
that reach no middle, no longer grow fresh with time. A follower of ten groups on TCP, with a text and a file to send, now spends at most 0.99 MB in an hour without its swarm, the middles or all relays.

Three or more members that ran and made no quorum took three tries a round, and 2 to 3 MB an hour. Members now [tell the middles](N760-follower-sticks-to-a-cut-off-member.md), and a middle answers for them all: 0.97 MB.

**The rest.** Keeping [the five seconds](K29-follower-waits-over-five-seconds.md) made three faults dearer. [Obstacles](../decisions/link/obstacles.md) replaced the loans, and ended two of them.
- Several swarms down at once cost 0.7 to 0.9 MB an hour each. Four now cost 0.62 together.
- Every relay frozen cost a follower on TCP 3.1 MB an hour. With [rings](N1122-sender-waits-after-a-hang.md) it is 0.49.

**Open.** Links that keep being cut have no fix. Any cut may be the last, so a follower must make a handshake within 5 s of each. 1 MB an hour is 1,389 bytes in 5 s, and the two key shares alone are 2,336.
Resuming a session would not help against a guard that restarts, and would let a guard link a worker's addresses. The faults that [no relay announces](../decisions/link/obstacles.md#what-is-left) also pass the budget.

**Tests.** `reaching::floods` in the simulator. `open_n520_…` there is expected to fail, and beside it `…_cost_no_more_than_they_did` holds a bound.
Tests that time a follower after minutes of cuts raise the bound of the check on spending, to a dial every 3.9 s.

**Promises.** It passes L2's megabyte, and is that promise's exception. The brief's five seconds (B2) come first, and the sum above shows that both cannot hold. Nothing is stored twice (B9). No new attempt was made in 0.6.0.
