# Leaving a guard that is cut off or slow

**The problem.** One of three sites lost its links to the others, and workers still reached it. 55 of 480 saved nothing in 150 s, though each had a working guard.
The site had a guard, a middle and members of its own, so every request got a prompt refusal. The worker counted that as a reply, and cleared all doubt of its guard.
[N960](../../bugs/N960-follower-stays-with-a-cut-off-guard.md) and [N1121](../../bugs/N1121-follower-believes-a-cut-off-middle.md) had the same cause: the worker had to find out, by costly tries, what a relay already knew.

**The decision.** Each relay keeps the state of its next hop, and pushes changes towards the worker. A middle tells the guards its [reach](../../../docs/protocol/onion.md#reach). A guard tells its workers whether it is *hampered*.
Both come from the state of links, so they name no destination. A worker with a hampered guard dials its others once, and keeps an idle link to each that is hampered too. The end of the fault is then a notice.

| in the simulator, unless marked | before | after |
|---|---|---|
| real processes: workers who could not send, and could not fetch, in 40 s | 2 and 8 of 24 | none |
| a text each way, from the moment of the cut, 16 seeds | | 2.8 to 7.2 s |
| one of three cut-off guards reaches the middles again | up to 343 s | under 5 s |
| an hour without middles, for a follower over UDP | 0.81 MB | 0.74 MB. With mail to send 0.83, and 0.99 over TCP or with 30 relays |

## Options

| option | outcome |
|---|---|
| Count refusals against the guard | Not built. Every outage of a swarm would move its workers from guard to guard, and show each the swarm |
| Send `GoAway`, which 0.4.0 understands | Not built. When all guards say it, followers dial in turn, which N960's trial priced at 8.4 MB an hour. So workers on 0.4.0 gain nothing |
| A new kind of notice, only for workers whose hello shows that they can read it | 21 more bytes in each send link's hello. That moved one seed of a 2G trial from 2.45 to 3.65 s, probably by chance, and its median past the limit. The notice now travels as a second `Welcome`, and a healthy link's bytes are as they were |
| A guard that hears a minority of middles is cut off | Not built. It fires when two of three middles die, though mail flows |
| A middle reports how many members it hears, and guards prefer the most | Not built. One liar would draw every path. With three levels, it can only claim what all others do |
| A swarm is in reach unless each member is unheard or says that it has no quorum | Built, and failed: a worker still waited over 120 s. We guess that idle members had not found out. Counting links alone gave the figures above |
| Wait for a new guard's welcome only if the old one is hampered | 21 s in two seeds of six. One lost request on a guard that had just returned sent the worker blindly to a hampered one. It now waits whenever the old guard still takes onions |
| Probe the idle links in each round of the inquiry | 1.20 MB an hour over UDP, and 1.76 over TCP |
| No rounds while there is nobody to knock at, and a probe on each idle link every 25 s | 0.83 over UDP. TCP's own pings still made 1.13, so an unused TCP link now pings every 100 s |
| Try each stranger again after ten minutes | 1.06 MB an hour with 30 relays, and all of them saw the worker's address. Three in half an hour still cost 1.05, since the worker kept knocking at those that it could not afford to dial. It no longer does |

Idle links show a cut only after half a minute, so a relay that loses one peer pings all its next hops. With 2,000 nodes that is at most 1,000 pings a second from each middle, while nodes keep failing. That cost is reasoned, not measured.

The new timing also exposed an old fault. A follower on TCP whose guard hung between two steps of a download noticed after 4 s, and only then began its 2 s of grace: 6.85 s in all. The grace now counts from the standstill.

## What is left

- Where sites are not named, a swarm may lie wholly in the cut-off site. Its workers leave too, and then wait like those outside.
- A middle that is cut off from only some swarms still says that they are out. A follower of one can lose a round or two to it, after an outage of that swarm.
- The lab's `site-fire` has not been run with this, only [the simulator's likeness of it](../directory/site-failures.md#the-slow-and-the-cut-off-site-again).

## One state and one prober for each obstacle

This was done first for a guard that knows its own trouble, and [later for the rest](obstacles.md). The advice was as follows. The middle that holds a read was not built, and the guard's tables are still four.

- **Push the end of a fault, and do not poll for it.** A follower's round is about 0.7 MB of the hour's 1 MB, and that is why each loan exists. While its guard reaches no middle, the worker could wait for `Hampered(false)` and make no rounds.
  The notice must then tell "no middle" from "slow", and a slow poll must remain for guards that lie.
- **A swarm is the same one hop on.** A middle that held a follower's read until the swarm is back, in place of refusing it, would end N520 for several swarms. `Watch`, `round_tries_left` and `Loan::Scout` would go.
- **Start with the guard's state.** `held`, `passed_over`, `parked` and `Dialler::tried` are four tables about one thing, and `pardon` clears one of them from five places. Make them one enum for each relay.
- **An inquiry never forgets its answers.** After a long one, a moment's silence convicts the guard. A new trouble should start a new inquiry.
- **`Loan::OtherGuard` is still needed** to dial again when an idle link ends, and for guards that say nothing.
- **Run `floods::all_loans_…` first.** Two are within 2% of their limit, and caught every costly mistake above. `RUST_LOG=swarmpost_engine=debug` on one test shows why.
