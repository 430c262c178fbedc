# Checking 0.3.0 from outside

## Problem
The retry budget, followers of many groups, held changes and a rolling upgrade were promised, and checked only in the simulator or not at all. The link, the relays and
replication were being rewritten meanwhile. So the audit got [stories](../../audit/README.md#stories) for them, and ran on each new build with new seeds, at load averages of 15 to 320 on 32 cores.

## The budget, on counted wires
The most that any of five devices spent in a fault's first minute. The promise is 300 kB. 0.2.0 has one run each.

| fault | 0.2.0 | 0.3.0 | mail resumed within |
|---|---:|---:|---|
| revoked invite | 34,418 kB | 142 kB | 57 s of `rejoin`, for a page left open |
| no middles | 3,188 kB | 165 kB | 11 s |
| no relays | | 105 kB | 5 s |
| no swarm | | 224 kB | 13 s |
| all guards restart every few seconds | 5,623 kB | 180 kB, and **176 to 457 kB in 60 groups** | 69 s |

## What it found
**The budget made followers deaf.** The 457 kB looked like repeats that went unpaid, and I measured their price: 730 bytes a group, less than is charged. The odd figure in that
measurement was a follower that spent nothing. Each move to another guard subscribed to every group again, and was charged when that link died. With a good guard always up, a follower in
60 groups stopped reading at the sixth restart, and one in 250 at the second, for over 100 s. No test had restarted guards in turn under many groups.

| option | `guards_restarted_in_turn`, 60 groups |
|---|---|
| as it was | nothing from the sixth restart, its own mailbox too |
| an allowance of 300 kB for groups alone | its own mail comes, but no post from the seventh; 517 kB in the other story |
| **no charge for a group's subscription whose link is lost** | all eight within 3.7 s; with 250 groups, 3.9 s |

Five seconds rank above bytes, so `budget_with_restarting_guards` kept its limit, and failed until [K28](../bugs/K28-restarting-guards.md) was fixed.

**Expired mail came back.** In `expiry-in-motion.toml` with seed 8101, a member slept for longer than the retention, and then passed on two sends that had waited in its socket. 0.2.0 does the same.
Nodes now pass on nothing that waited through a long stall, and the seed passes.

**The audit's own race.** `hops_lost_in_transfers` began while its devices were waking, when a send may be put off for 2.5 s, so other files had crossed before the fault. A text now goes first.
At a load average over 300 one fault still came 5.5 s late. Two lab runs could not offer their load. None of these broke a promise, and none counts as a pass.

**Not traced.** In one run of `one_duty_down`, followers took up to 17.2 s after one relay was started again while its twin stayed paused; another run took 4.1 s. The episode does not judge that wait, and 15 s are promised.
