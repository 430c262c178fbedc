# A follower could wait over five seconds

Status: fixed

**Known** from the documents' caveats. The times are the simulator's, on a quick link.

| after | was | cause | fix |
|---|---|---|---|
| a swarm's outage | 90 s | the back-off | [a try every 4 s](N48-restarts-deafen-follower.md) |
| only part of the swarm came back | 9.5 s | each try went to one member | a round asks members until the rest could not make a quorum |
| several swarms were down | 4 s more for each | they shared one loan | each has its own rounds |
| links that kept being cut | 63 s | an empty budget lent a dial a minute | it lends one every 3.9 s, however many links are cut. A limit of twelve left it waiting 54 s |
| a long outage of its guards, the middles or its own link | 7 to 10.5 s | knocks and tries were up to 12 s apart | a follower's are 3.9 s apart. The extra knocks go only to its own guards |
| its guard came back while the only other hung | 7.7 s; 5.7 s in `one_duty_down` | the guard's reset ended the old link, and the search waited for its next round | a link's end starts a round at once |
| a member was away for five minutes | up to 15 s more, by the code | relays then dialled it every 15 s, and turned its readers away meanwhile | they keep to 2 s |
| reads that were lost three times running, or for minutes | 8 to 18 s | the wait doubled with each | it stays at 1 s for three tries, and then at 2 s. A late one is kept open, so a slow answer still counts |
| more than eight swarms were down | 4 s more for each eight | they shared eight rounds | each has its own |

Two nodes that hang together, and reads that are lost twice running or while other mailboxes answer, were measured and took at most 4.2 s. They needed only tests.

Three tries a round would cost 2.2 MB an hour in any outage of a swarm. So a middle that cannot reach a member now also says whether it reaches [no member with a quorum](N760-follower-sticks-to-a-cut-off-member.md), and one try is then enough.
That is one byte of the frame's padding. Earlier clients ignore it, and behind an earlier middle a follower makes all three tries.

**Cost.** In some faults the five seconds now [pass the budget](N520-loans-pass-the-budget.md). Relays dial a dead node seven times as often, until it leaves the map.

**What failed.** Having storage nodes dial the middles as they start would save the last 2 s. It does nothing for a partition, and it moved every seeded schedule of the simulator, of which three tests then failed by chance. It was dropped.
Having middles hold a subscription until its member is back would cost no bytes. It needs a new request, and several of them open for each swarm, and was not built.

The last two rows cost more requests while reads vanish, and 0.7 to 0.9 MB an hour for every swarm that is down, without a limit. A follower no longer waits out a member that takes over about 9 s to answer and sends no receipt.

**What no fix can change.** Any number of tries can all be lost. While they are, the swarm is not in reach, and the five seconds count from the last loss.
A relay can also take 2 s to find a member that has started, and they count from then. [N960](N960-follower-stays-with-a-cut-off-guard.md) is a different fault, and is open.

**Tests.** `reaching::five_seconds` in the simulator, and `a_peer_that_has_long_been_away_…` in the net crate.
Every random run now checks the times too, and the audit's `one_duty_down` and `budget_…` stories allow a follower 5 s where they allowed 15 or 90.
