# Failures at a storm's peak

Each row is one run of a third of `storm-one-machine` on eight quiet cores, with [beats](beats.md). The crowd wakes at 3 s. The lab called the wakers starved in all but one, so their waits are somewhat its own. No promise broke in any.

| fault | catch-up, p99 in s | a follower's send, p99 | saved to follower, at worst | failed fetches |
|---|---|---|---|---|
| none, three runs | 9.1 to 10.1 | | 0.4 to 0.8 | 2.0 to 2.7% |
| every node stops at 6 s, for 3 s | 16.3 | 3.5 | 3.5 | 11% |
| one site of five is destroyed at 6 s | 12.7 | 2.1 | **7.0** | 11% |
| one middle is 900 ms slower, before | 15.8 | 4.0 | 1.2 | 3.2% |
| the same, and guards pass it over | 12.7 | 1.8 | 1.6 | **7.1%** |

## A slow middle

A guard only knew a middle's least round trip, so half of a slow middle's onions went by it first, and waited for their spare.
Now a guard pings a middle whenever it is about to send a spare. If the pong is 300 ms later than that of the spare's middle, later onions take their spare first. Both are then timed once a second, for as long as onions name them.

Late replies would be a quicker sign and cost no ping. But they depend on the member, so the guard's choice would depend on destinations. The worker still chooses both routes.

The failed fetches doubled. Most likely polls with one route are now refused at the guard, whose window for that middle shrinks with the late pongs, and then go by another middle. That was not confirmed, and polls have since been given a spare.

## A stall

Nine sends in ten took under 1.5 s if they began between 2 and 4 s after the stall began, and under 1.0 s from then on, as before it. Failed fetches fell from 841 in its first two seconds to 14 between the fourth and the sixth.
So service is normal within 3 s of the end. But the line ends 7 s later for a stall of 3 s, since wakers dial and ask again: each took 62 packets up, not 39.

In another such run, a few of those who had been fetching waited 13 to 16 s for one request. That is [N4341](../../bugs/N4341-one-request-waits-long-after-a-stall.md).

## A site that burns

It adds about 3 s to the wakers' p99, where 10 are allowed. One follower waited 7.0 s, which the checker excused. A site is more than the two nodes that the promise names.

## The failed run of `storm-and-churn`

One run had once failed for a reason that was not kept, with sends of 14 s at p99. It was run again on six cores of a machine at a load of 130, so that the nodes had no core to spare for all of its 115 s.
Sends took 11 to 17 s at p99, as then. They were slow during the waking and for 20 s after the join, and normal otherwise. Nothing was lost, repeated, misordered or falsely acknowledged, and no fetch lacked a quorum.

The run failed for two texts of 6,946 that reached one follower after 8.4 s. That is [N4342](../../bugs/N4342-starved-member-pushes-late.md). Whether the first run failed for the same reason cannot be known.
