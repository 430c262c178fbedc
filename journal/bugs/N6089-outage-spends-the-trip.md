# N6089: one `carry` during a swarm's outage lost the trip

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** A driver carried a file while a swarm had no quorum. Carrying it again after the swarm was back brought nothing.

**Cause.** The first try used all eight routes of each onion, and a route works only once.

**Fix.** An onion has sixteen routes. A try stops after eight, and two later tries get four each. See [the decision](../decisions/device/courier.md#an-outage-while-the-driver-carries).

**Cost.** A packed file grows by about 1.1 kB for each onion. This fix caused [N6325](N6325-second-carry-lacks-a-revocation.md).

**Test.** `regressions/trials/courier/outage_spends_the_trip`, which now passes.
