# Noticing a lost leader, and choosing the next

## Problem
Acknowledgments should resume 0.5 s after a leader is killed, 2 s after it is paused and 0.1 s after it stops, on a LAN. The same
settings must be stable with 160 ms round trips and 500 ms fsyncs, and 240 idle shards must cost next to nothing. Raft's one random
timeout cannot do all that: short enough for the first, it is shorter than one fsync in the second. Heartbeats for each shard every
100 ms would be 19,200 messages a second in an idle swarm. Only the design below was built; the alternatives were reasoned about.

## Liveness belongs to nodes
A closed connection means a lost node at once. Silence takes 1.2 s, which leaves room for a pulse that TCP sends again. Pulses and
heartbeat answers never wait for an fsync, so a slow disk does not look like a dead node. A false alarm costs one trial vote, which
members that still hear the leader ignore. A heartbeat every five seconds remains, in case a note is lost with no other sign.

An idle swarm with 240 shards sends at most five frames a second each way between two nodes, and makes no fsync
(`idle_groups_fall_quiet_and_all_wake_when_their_leaders_node_is_lost`).

## Turns instead of random timeouts
When a node dies, all its followers learn it in the same millisecond, which is the worst case for short random timeouts. So live voters
campaign in a fixed order for each shard, the preferred leader first, 60 ms and two round trips apart. A candidate gives up early only
when every live voter has answered; otherwise it waits two seconds or more, since each vote is an fsync.

Requests for votes leave before the candidate's own vote is fsynced, and the counting waits for that instead. With 500 ms fsyncs,
waiting first would have let the next voters' turns come up, and split the vote.

Simulated gaps, with a proposal every 5 ms:

| round trip, fsync | killed | paused | stopped |
|---|---|---|---|
| 1 ms, 1 ms | 20 ms | 1.22 s | 10 ms |
| 160 ms, 1 ms | 0.74 s | | |
| 2 ms, 500 ms | 2.07 s | | |
| 160 ms, 500 ms | 2.99 s | | |

The three slow cases each took one election, after 15 s of load with no campaign.

## A handover need not drain
At first a leader committed everything before inviting its heir. Only one that is stopping needs to: any other hears how its last
entries fared from the new leader. So the invitation now follows the last append, and names the entry that the heir must have.
In three paired lab runs of a join, the p99 wait of sends to a moving shard went from 417, 467 and 394 ms to 396, 418 and 392 ms.
Each is the worst of about 75 sends on a busy machine, so the gain is small and uncertain. Other sends had a p99 of 253 and 266 ms in the
two quieter runs: the ratio is 1.55, against a target of 1.5. What remains is the vote and the new term's first commit.

## Measured again, with enough sends
That ratio rested on 70 sends. With `scenarios/moving.toml`, about 350 a run, it was really 1.8. The table has the p99 of sends to a moving
shard, in ms, for seeds 1 to 3. Other sends have a p99 of about 235, and of about 205 before any node joins. Brackets mark runs in which other
work on the machine lifted the p99 of all sends above 300.

| build | p99 |
|---|---|
| as above | 439, (730), (964) |
| the nearest heir; the old leader votes last; the heir proposes behind its first entry | (942), 377, 994 |
| and old members are told at once that the move is over | 473, (608), (481) |
| and the member uses the early lead, forwards without a timer, and remembers who answered | 374, 350, 352 |
| and the map keeps the heir as the preferred leader, as a prototype | 365, 263, (302) |
| the same, as built | (668), 292, 341; and on a quiet machine 325, 229, 301 |

- The waits of a second were an old member that had asked too early whether it might delete its copy, and asked again only after 0.9 s.
  Meanwhile the lead had passed on again, and it kept forwarding to the first heir.
- The replica's changes alone showed no gain, against expectation. The member's wait for the term's first commit, and its 20 ms polling, hid them.
- Not built: having voters vote on the old leader's word, which saves half a round trip to a heir that is near anyway; and counting the old
  term's entries as committed from the ballots, which would be a new commit rule for the sake of one percentile.

A paused leader once cost a send 2.25 s. It is not the election, which took 1.19 to 1.25 s even in a run whose longest wait was 3.5 s.
Waits over 2 s came only after a slow spell had stretched the retry timers. Shortening the 1.2 s of silence would not have helped them.

## What went wrong
- A leader with a full disk handed over. With three of five full, nobody could record a vote, and old mail became unreadable. It now
  leaves only if a majority has room. That first fix still failed: disks that fill together say so up to a tick apart. It now waits a tick.
- A member whose log had filled its disk was to free itself by taking a snapshot, once that log had expired. That worked only under the leader that had
  seen it fill: a full member ignores appends, so a new leader never learned what it held. The answer to a heartbeat now says so. After a reboot it still
  failed, because the member had taken the missing entries into memory, could not write them, and declined the snapshot as no news. Only written entries count now.
- Peers' clocks ride on frames. After a suspension, queued frames made every peer's clock look old, and the simulator found mail
  that expired early. A reading now counts only if the frame's echo of our own timer proves it under a second old.
- A short-circuiting `||` kept a leader with anything else to do from ever reviewing its plan.
