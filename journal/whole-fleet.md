# The whole fleet, a second time

## The question that only many machines can answer
`fleet-real` has run once, at 0.4.0: 2,000 nodes and 60,000 workers, of whom 39,800 wake in one second. They took 31 s at p99 against a target of 8, and the run was invalid, since its driver ran late.
Since then guards [push back by delay](overload.md), and patches make [waking](waking.md) and [a map's version](cost-of-a-map-version.md) cheaper.

**With those, what limits the storm, and what slows everybody during a join?** One machine carries a tenth of the nodes and a twenty-fifth of the crowd. That leaves out:

- 600 wakers at each read guard, and ten such guards on one machine;
- 1,800 links at each middle, most of them idle, and a map of 2,000 nodes;
- the 8,100 refusals for want of a quorum, which no smaller storm has shown.

## The smallest cluster that answers it
The targets are stated for nodes on 25 machines of eight cores. One more holds the checker and the directory.
A waker costs the lab about 20 ms, and five of a worker machine's eight cores go to the crowd. On the first run's 24 machines that is 6.6 s of a full thread, which leaves nothing of the target. On 40 it is 4 s.

Each machine notes its CPU, its drops and each node's metrics (`run --metrics`) every 2 s, and five take profiles. The same script ran first on loopback, with a sixty-sixth of the workers.
