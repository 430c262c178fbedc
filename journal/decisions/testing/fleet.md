# Taking the whole fleet to real machines

## The problem

Everything had run on one machine, with 125 nodes at most. The target is 2,000 nodes and 60,000 workers, and machine time was limited, so each step
was meant to find the next one's bugs cheaply.

## The steps

| step | machines | what happened |
|---|---|---|
| A tenth of `fleet.toml` | 24 | Loading the backlog stalled with every node idle. A guard was never told that a stream's last bytes had drained, so it refused a link after 256 requests. `smoke.toml` had not shown it |
| The same, fixed | 24 | Passed, with a power cut, a partition and a destroyed machine. Catch-up 1.13 times the floor |
| `fleet.toml` at b6c8cad | 226 | Passed at the first try. Catch-up 1.136, text 2.19, send wait p99 1.40 s on `mobile`, 12.5 ms of CPU for each send |
| Steps to 30,000 sends a second | 225 | Passed: p99 0.82 s at 3,000, and 1.51 then 1.17 s at 30,000. Storage machines were at a median of 92% CPU, measured from outside |
| `hot-group.toml` | 43 | Catch-up p99 11.4 s, with the relays at 85% of a core each for 7 s |
| `fleet.toml` at 7a8e327, new seed, a relay's power cut too | 226 | Passed. Catch-up 1.116 and text 1.84, but send wait p99 1.68 s and 15.1 ms of CPU |
| Steps to 60,000 | 225 | Peaked at 55,000. One swarm acknowledged nothing for 17 s. The driver ran late, so the run is invalid |
| `fleet.toml` at 8eeada5, new seed, two hosts to a machine | 126 | Passed. Catch-up 1.110, text 1.82, send wait p99 1.34 s and 11.6 ms of CPU. Pulses to 10,000 followers cost nothing that showed |

Between the first two fleet runs came quicker failover from a silent guard, the guard's receipt and a change to the congestion window. They differ in seed, faults and machines too, so
neither the better text nor the worse send wait can be laid to the code alone.

## The choice of machines

Storage hosts got one core for ten nodes, since the rehearsal showed 43 to 64% use from outside and two cores would have added half to the cost of each run. In the first fleet run the
median machine was at 50% CPU and 24% memory from outside. That choice is what caps the rate: at saturation a storage machine spent 25% in user code, 52% in the kernel and
23% waiting for its host, and the tunnel's two processes each outweighed any node by three times.

## Wrong guesses

- **That the directory would be the first thing to break.** It had only run with 500 real nodes. At 2,005 the network served after 13 s, and after 34 to 50 s on a second set of machines.
- **That `hot-group` had a server bottleneck worth a redesign.** It took 52 s and 75 s on a machine that other work had overloaded. The profile was flat, and on the same machine when quiet it took 8 s.
- **That more cores would be needed for 30,000 sends a second.** Batching grows with load, so the CPU for each send fell from 12 ms to 3 ms.

## Left open

- A worker who wakes in the storm with ten messages waiting takes four times its floor, against 1.3 times in `homecoming-short` on one machine. Some driver processes were saturated in those seconds, and their share is not known.
- Past saturation, waits grow to tens of seconds instead of meeting quick push-back.
- The second run had 9,489 fetches declined for want of a quorum, and its worst send waits were in one swarm. That was not traced. The third had 35.
