# Worker tests hid targets that the real transport misses

Status: open

**Known** from a review of the tests. Four ran on an idealised link, five had been given medians or looser bounds, and the link tests dialled again after a lost handshake.

**Done.** The idealised link is gone, and so are the link tests' redials. No promise failed on the real transport: each message comes once, no guard is lost to an outage, and a send to the worker's
own swarm is still put off. That test took "not put off" to mean "with the first read". It now checks, twenty times, that the send leaves with its own handshake's last packet.
Two of the five medians already held every run to its first limit.

**Open.** Ten limits that are only targets are missed on some or all seeds. [The simulator's page](../../docs/testing/simulator.md) has the figures. No fix was tried, since they are speed and not correctness.
The two tests of 25 groups have always judged medians, and chance fails them on some other seeds. [Five tests now judge a spread](../decisions/link/limits-and-luck.md).

Three of them came with [the probe before a send](N540-lying-middle-delivers-refused.md).

**Tests.** Those named `open_n521_…` in the simulator's tests are expected to fail, with the first limits. One more shows what a file costs where every flow is cut. So is one in the group crate: joining a group of 20,000 takes 425 kB, and its limit of 400 had been raised by the size of the roll.

**Promises.** The missed targets for time and bytes break none. A file that costs four times its size, where connections keep being cut, is L6's exception. An upload over TCP that stands still for 30 s would make `sync` give up, which is [N167](N167-sync-gives-up-in-mid-upload.md). No other attempt was made in 0.6.0.
