# N3203: a change to an old list made its shard discard the mirror's later copy

Status: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** As [N3202](N3202-old-list-is-served-before-its-mirror.md), but each phone only added a contact while the mirror was paused. Once the network was Healthy, 6 and 3 of 12 messages went to a name's former owner.

**Cause.** Changes waited only 10 s for a silent mirror. A change then forked the old list, and the mirror's copy, which did not descend from it, was overwritten.

**Fix and cost.** Those of N3202: changes wait as reads do.

**Tests.** N3202's, which also tries a change. The tester's script takes 100 s, and is not kept.
