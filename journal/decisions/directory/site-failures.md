# Going on by itself when a site fails

## The problem

Trials of 0.4.0 found six ordinary failures that waited for a person. One slow site of five also raised the p99 send wait from 1.1 s to as much as 10.7 s, though every swarm had a majority elsewhere.

| failure | now |
|---|---|
| One of three sites and one more relay are gone, and nothing is repaired | Repaired after `replace_after` |
| A second site then loses power, and all mail stops | Flows at once after the repair, or else after `replace_after` |
| All power fails, and one directory node stays off | The directory has a leader in about 6 s |
| The same, and three stay off | Mail flows after `replace_after` |
| Three of six members are gone | Still waits, for two commands in all |
| The last relay of a duty is gone | Still waits |

## The peers' word

The directory doubted itself whenever a third of the fleet was silent. Relays' lists of missing links looked like free evidence, but a frozen process keeps its connections, and nobody lists a guard.
So each relay times an echo to a random node of each other site, twice a second. A site that two others find silent is left out of the third. The rule stays for the rest, and for fleets without sites.
In the simulator, a directory that alone cannot hear two sites still replaces nobody.

The same echoes find a slow site. In the lab it was marked 2.5 to 2.9 s after each of three strikes, and never otherwise, on a machine at a load of 25 to 50.

## A directory with no leader

`declare-lost` already had a leaderless node check that most of the fleet holds no newer map. The node now does that by itself after 3 s.

That is not enough. Two nodes that missed a version, and two that signed it and were then restored, elect without the fifth. The first two have run all along, so they vouch that the directory is current.
With that left in, the simulator signed version 6 twice. A node that presumes another lost therefore takes no vouching, and hears the whole fleet first.

A silent majority gets `replace_after`. It may be only late to start, and the only part of a restored network that knows what was saved.

## What still waits, and why

**Three of six.** Six voters commit on four disks, so three current survivors hold everything. Two ways to use that were reasoned through, and neither was built or simulated.

- Begin a new history, as `accept-loss` does. The survivors must be fenced before their logs are compared, or a partition that heals in between commits more. From the fence on, the absent three can never help again.
  One reboot then turns a wait that their return would have ended into a possible loss.
- Count a lost half as a tie-break, for one change of members. The Raft library counts its own majorities, and the rule for suspects assumes that every entry is on four.

The case is also narrow. A swarm drops a dead voter after a minute, and then survives a third loss, which the simulator confirms. It is common only with two sites, so `accept-loss all` does it for every swarm at once.

**The last relay of a duty.** A guard that became a middle could meet the resend of a message whose sender it saw. With duties spread, this needs failures in three sites.

## Under load

`site-fire` was scaled to 36 storage nodes, 260 workers and 45 sends a second, in the dev profile on a shared machine. Each column is one run. Every run kept all five promises.
The figures are the send waits of workers on `mobile`, as median and p99 in seconds, in the 30 s after each strike.

| strike, on one of five sites | placement alone | and slow sites avoided |
|---|---|---|
| none | 0.6, 1.5 | 0.6, 1.6 |
| slow, with 20% loss | 1.1, 19.8 | 0.7, 21.5 |
| unreachable by workers | 0.6, 3.3 | 0.6, 2.0 |
| cut off from the other sites | 0.8, 31.4 | 0.7, 29.9 |
| burnt | 0.6, 2.5 | 0.6, 2.2 |
| all power, a host and a directory node | 0.6, 4.9 | 0.7, 5.3 |

Avoiding a slow site's leaders and middles restores the median and **does nothing for the p99**. In these runs, workers whose guard stood in that site stayed with it.

| p99, in seconds, with slow sites avoided | 3 sites | 5 | 8 |
|---|---|---|---|
| send wait: none; slow; cut off; burnt | 1.0; 22.6; 31.4; 2.0 | as above | 1.6; 12.7; 23.5; 2.4 |
| catch-up of 20 workers: calm | 15.9 | 17.6 | 18.5 |
| unreachable; burnt | 22.9; 22.4 | 18.8; 19.2 | 20.0; 25.8 |
| slow; cut off | **40.2; 58.5** | **40.1; 46.9** | **38.6; 45.5** |

The last row misses the target of 15 s over calm. The run with three sites had no power cut. With eight, the host that never returned was in a swarm of five, which took no mail for 56.2 s:
3 s without power, 6.4 s to elect the directory, and a `replace_after` of 45 s. Its senders' back-off made the longest wait 75 s.

## Copies between sites

Each node works out from the map how many leaders in its site are filling members in each other one, and takes that share of one budget. It needs no messages. Backing off on queueing delay would need no setting,
but neither the lab nor the simulator limits the bandwidth between nodes, so it could not be measured, and was not built. Only the budget's arithmetic is tested.

## The slow and the cut-off site again

Since then [workers leave hampered guards](../link/hampered-guards.md). `rehearse` plays no faults of sites, so the simulator's `tests/workers/site_fire.rs` does: 40 workers on `mobile` send 20 texts a second, and ten on `geo` return to 800 each, two seconds before the strike.
Each figure is one seed, of 600 sends in the 30 s of the strike. The slow site has 900 ms more round trip but **no loss**, which the simulator's links between nodes lack, and CPU takes no time. So these do not replace the lab's figures.

| in seconds: calm; slow; cut off | 3 sites | 5 | 8 |
|---|---|---|---|
| p99 send wait | 1.05; **3.05**; 5.0 | 1.05; **3.1**; 3.0 | 1.0; **3.15**; 2.85 |
| longest send wait | 1.25; 4.4; 6.7 | 1.15; 3.55; 5.9 | 1.2; 4.35; 5.75 |
| last catch-up | 8.35; 11.35; 13.1 | 8.0; 13.05; 14.85 | 8.1; 10.1; 11.9 |
| saved messages sent again | 0 | 0 | 0 |

Sends within 10 s and catch-ups within 15 s of calm are met. **A slow site's p99 within twice the usual is missed.** The median is unchanged, so we take the tail for the sends of the three seconds before the site is marked; that was not checked.
No shard began an epoch, and without one no device sends saved mail again. Retries of unanswered sends were not counted.
