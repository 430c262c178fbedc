# N4520: a leader that hears its swarm ever later holds up its shard's sends

Status: open

**Found** in the simulator, while tracing [N4342](N4342-starved-member-pushes-late.md). All that the other five members sent to a shard's leader was delayed by 0.3 or 1.5 s more each second, in a network of one swarm.
Of 30 texts that were written in the first 15 s, 18 and 27 had not been delivered after 25 s. The sender had not been told that any of those was saved. A sudden delay of 4 s held up none for so long, nor did the growing one with three swarms.

**Likely cause.** The leader never meets a silence, and its followers hear it on time, so nobody ends its lead. That was not confirmed.
