# Placement over sites

## The problem

Placement knew only hosts, and took them in order of admission. In trials of 0.4.0 with three sites' cards listed site by site, 32 of 40 swarms lay wholly in one site, and its loss destroyed all 714 messages on 30% of the shards.
Spreading by hand did not last: twelve new hosts in one site formed eight swarms there. Relay cards listed A, B, C, A, B, C put every middle in one site.

## The rule

Two members in a site, or three while only two sites live. Any three copies then span two sites, and a majority outlives any one.

A host gives a swarm one node and a site two, so the number of swarms that some nodes can make has a closed form. The old greedy planner needed one new step: take a member from a swarm that can have a spare in its place.

| question | options | choice |
|---|---|---|
| A third site has one host | Keep the cap: 40 swarms shrink to 4. Relax it for everything: growth in one site could then spoil a good layout | Growth never passes the cap. Repair may, if the cap would cost over half the swarms or fill disks past half. The status is Degraded meanwhile |
| Two sites are left | Swarms of five use every node, but three in one site can save mail alone | Refill to five first, then dissolve swarms one at a time until all have three and three. Either site's loss then stops everything and loses nothing |
| Mending | Plan the end at once, as for growth: every swarm copies at once | An eighth of the swarms at a time, by trades that lower the sum of squared excesses. 48 gathered swarms took 29 steps and 2,712 copies; the least possible is 2,304 |
| A card names another site than its host's | Follow the card | Refuse it. A change of address would otherwise undo `set-site` from a stale `node.toml` |
| Duties | The one that is rarest in the site: on paper, A, B, C, A, B, C can leave a duty with one host | Sort a batch by site, and deal in turn |
| The directory | Let only a balanced subset vote | [Built later](directory-over-sites.md). At first the status only named a site that held half |

## Without sites

Hosts are cut into six bands by order of admission, and a swarm takes one from each. A fixed stride would be the worst choice for cards listed by turns, so ties go to the host whose number differs modulo 3, 4 and 5.

| swarms of 40 with over two in a site | site by site | by turns | shuffled |
|---|---|---|---|
| 3 sites | 0 | 8 | 36 |
| 4 | 0 | 8 | 16 |
| 5 | 0 | 8 | 28 |
| 6 | 0 | 0 | 8 |

Cards by turns suited the old planner, so that order got worse, though no swarm has over three. A new swarm also trades four members for older ones. That raises the cost of 1,000 joins from 11,000 copies to 18,992.
Fleets of one or two swarms are not mixed.

## Speed

The planner cloned its state for each swarm that it might fail to form. When a site of 6,700 nodes returned, that took 10.6 s. One trial run on a copy, and a search that resumes where it stopped, made it 3.2 s.
An idle plan for 20,000 nodes went from 26 to about 50 ms, on a busier machine.

## The format

Version 2 of the map needed a second copy of every type to check old signatures, and a directory that signs again before workers can be served. Version 3 adds a tail of tagged rows, which is hashed apart and left out when empty.
Old maps verify as they are, and a fleet is upgraded a node at a time. A relay's site fits its existing extras.

## Left

- Three sites of 128, 80 and 80 nodes make 53 swarms of five, with 22 nodes idle. Forty of six would have more to spare.
- Each site is about as likely as any to hold one of a worker's spare guards, however small it is.
