# The budget's loans together passed 1 MB an hour

Status: partly fixed

**Known** from a measurement of 1.05 MB in a swarm's outage over TCP. No test checked the loans' sum.

**Cause.** Each kind of loan was sized to fit the budget alone, and what goes below the debt's floor is forgiven. A follower's tries took 0.92 MB, and a waiting send's own tries came on top: 1.04 MB in the simulator.
A quiet minute also made a relay that had always failed look new again, so such dials spent the reserve beside the loans.

**Fix.** While a follower's rounds show that a swarm, or every middle, is out, other work for it waits for them. Rounds are 3.9 s apart, where they were 3.8. Dials to frozen relays, and to guards
that reach no middle, no longer grow fresh with time. A follower of ten groups on TCP, with a text and a file to send, now spends at most 0.99 MB in an hour without its swarm, the middles or all relays.

Three or more members that ran and made no quorum took three tries a round, and 2 to 3 MB an hour. Members now [tell the middles](bug-N760-follower-sticks-to-a-cut-off-member.md), and a middle answers for them all: 0.97 MB.

**Open.** The five seconds rank above the budget, and [keeping them](bug-K29-follower-waits-over-five-seconds.md) made three faults dearer than they were.
- Links that keep being cut. Any cut may be the last, so a follower must dial within 5 s of each, and a handshake is at least 6 kB: over 4 MB an hour. It spends 4.4 in the test, where some dials are cut short, and about 8 if none is.
- Several of its swarms down at once. Any one may return: 0.7 to 0.9 MB an hour for each.
- Every relay frozen, for a follower on TCP. Their hosts answer knocks, so [only a dial shows that one has woken](bug-N841-repeated-hangs-deafen-a-tcp-follower.md): 3.1 MB an hour. It was 10.8 until seven such dials in eight left QUIC out.

The first has no fix: 1 MB an hour is 1,083 bytes every 3.9 s, and the first packet of a QUIC handshake alone has 1,200. The second would have one if nodes held a subscription through an outage, which was not built.

**Tests.** `reaching::floods::all_loans_together_…` in the simulator. Three tests there, `open_n520_…`, are expected to fail, and beside each `…_cost_no_more_than_they_did` holds today's figure. One is the earlier test of cut links, with its limits unchanged.
Tests that time a follower after minutes of cuts raise the bound of the check on spending, to a dial every 3.9 s.
