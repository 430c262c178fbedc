# Planning the end state, and pacing only the way there

## The problem

A join or a retirement may copy at most 1.2 times what the new placement needs, and the largest swarm may hold 1.25 times the
mean. Swarms need five to seven distinct hosts. Each copy of a member's share is 27 GB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Hash shards onto swarms | Nothing can be steered: not hosts, not a hot shard. An earlier study found Session's largest share at 2.6 times the mean. |
| React to each event with one small step | Twelve joins would first fill swarms to seven and then take those nodes out again to form new ones, copying twice. |
| Wait for a pause, plan the end state with a pure function, and start a few moves at a time | Planning starts 1.5 s late. |

In the simulator, growing from 12 to 24 storage nodes and retiring half again ordered no copy that was in neither the first
placement nor the last. With real processes, 90 of 450 storage nodes with empty shards retired in 14 s.

## What went wrong

- **Donors were searched afresh for each gap.** At 20,000 nodes, 3,000 departures took 7.8 s to plan, on the leader's only thread.
  Keeping donors in order made it 38 ms. That change came with the next, and together they took the copies in that test from
  25,344 to 28,657, from a different first layout.
- **Forming every swarm at five and dealing the rest** gave 18 nodes on 9 hosts swarms of 7, 5 and 6, because the last spares were on
  hosts that the small swarm already had. A new swarm now takes its sixth member at once.
- **Self-doubt counted nodes that had never started.** Admitting a large batch ahead of time would have stopped all repair. Found
  by reading; a test now covers it.

## The directory as one more role

A directory node needs what every node needs: a number, a cached map, peers, a way to learn that it is retired. So it is a role
inside the same agent, and its own signed versions reach its agent by a loopback. Two faults came from that seam.

- The agent kept waiting for an answer from a directory node that had left the roster, with a deadline in the past, and spun.
  Simulator seeds 1730, 1817 and 4457 found it.
- A new directory node, listed in its own network file, called itself to enrol, and had no role yet to answer. Each such call took
  20 s to time out. The only sign was a slow test. The first guesses, a dead old member and a leader retiring itself, were wrong: the
  second took 4 s when tried alone.

A test that emptied two disks of three expected the directory to recover unaided. It waited, rightly, since three voters can vouch
for one bad disk only. But nothing could end that wait, and a directory restored from a backup would never have signed again. Now the
operator can override the wait, and a log that is behind takes over the fleet's newest signed map.

## Cost

| | measured | how |
|---|---|---|
| 18 nodes ready | 0.45 s | `swarmpost local up`, real processes |
| 500 nodes ready | 9.2 s | the same, on a machine with a load average of 23 on 32 cores |
| the leader, idle, at 500 nodes | 4.5% of a core, 25 MB | from `/proc` over 20 s, dev profile |
| a follower | 0.15% of a core, 20 MB | the same |
| 2,000 nodes, 8 of them relays, ready | 2.1 s of simulated time, in 4 versions | the simulator |

The leader goes over the whole state in each round, and the gap between rounds grows with the fleet, so its share of a core should
stay about level up to 4,000 nodes. That has not been measured.

## Pacing small moves

At first only bytes were paced, so small shards all moved at once. `churn.toml` showed it, on one seed of five: twenty nodes retired in 2.9 s,
and the power cut that was due in mid-move found nothing moving, which fails the run. No promise was broken, but for those seconds a large
share of the fleet's shards were changing voters together.

Widening what the lab counts as moving would have changed the test. Instead each swarm now starts one move a second, or a tenth of its shards,
and repairs do not wait. A real shard of 2 GB takes 20 s to copy, so this slows only small networks: a retirement takes about 10 s longer.
It did not measurably change send waits. With it the fault took hold on all five seeds.
