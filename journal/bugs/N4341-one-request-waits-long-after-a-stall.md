# N4341: after every node has stalled, a request can wait 15 s

Status: fixed

**Found** in [a storm in which all nodes stopped for 3 s](../decisions/relays/failures-at-the-peak.md). Of 353 wakers who had a link by then, the three slowest each had one fetch fail after 13 to 16 s. Their other fetches had ended within 4 s of the stall, and the retry took 0.4 s.

**The first guess was wrong.** The time fitted `THROTTLE_WAIT_MAX`, but the throttle needs eight middles, and that run had fewer.

**Reproduced** in the simulator. Sixty workers with six groups each wake in the 1.5 s before every node stops for 1 to 3 s, and 2% of hops fail. Each row is the same six runs, and adds to the one above.

| | wakers, of 360, who lacked mail 3 s after the stall | longest wait, in s |
|---|---|---|
| before | 19 | 8.9 |
| the guard discounts its stall, and onions that were given up | 12 | 6.0 |
| a late knock is no sign of a cut flow ([N4640](N4640-stall-taken-for-a-cut-flow.md)) | 1 | 6.1 |

Two other sets of seeds then had 4 and 2 such wakers, and waits of at most 4.1 s. The last row also has other random draws than the first two.

**Causes.** A guard sends no spare, and tells the worker to wait, while the onions that left just before are as slow.

- An onion that its worker had given up was never answered, so it seemed slow for good. Workers give many up in a stall, and those excused a truly lost one for the full 8 s.
- Onions that sat through the guard's own stall counted as slow answers. They excused others for as long again, and taught the spare timer to wait twice the stall.

The two add up to the 13 to 16 s that were seen. That storm was not run again on real processes.

**Fix.** An onion that ends unanswered counts for the time that it waited. Both judgements use a clock that leaves out the guard's own stalls.

**Tried and dropped.** A read that forgot its earlier silences on a new link cut the longest wait from 6.1 to 5.2 s, and changed little else.
The few slow wakers that are left lose a request just after the stall, while their timers are still long.

**Test.** `reaching::standstills`.
