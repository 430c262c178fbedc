# A follower could wait over five seconds

Status: partly fixed

**Known** from the documents' caveats.

**Fixed.** After its swarm's outage a follower could wait 90 s, by its back-off. It now [tries at least every 4 s](bug-N48-restarts-deafen-follower.md), within the hourly budget.
`reaching::resuming::a_follower_of_many_groups_hears_within_five_seconds_…` in the simulator shows it.

**Open.**
- If only some members come back, or several of a follower's swarms are down together, a try can go to the wrong place, and each such costs 4 s more.
- After links that keep being cut a follower can wait 90 s. Five seconds would take a dial every four, about 10 MB an hour, for as long as the cuts last.
- Reads that are lost twice running or while other mailboxes answer, two relays that die together, and a dead guard on a slow link were not worked on.

`open_k29_…` there is expected to fail, for cut links.
