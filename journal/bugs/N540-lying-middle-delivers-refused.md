# A lying middle could deliver a send that was called refused

Status: fixed

**Found** by a developer (a model) who was fixing [the same for guards](K19-lying-guard-delivers-refused.md). In the simulator a middle said that the member had dropped an onion unopened, and kept it.
The next try met a full mailbox, the send was called `refused` and cancelled, and the middle delivered it once there was room.

**Cause.** When a member is down, only the middle can say that the onion went no further, and the middle then holds the member's layer.

**Fix.** No relay's word counts for a head any longer. So that an outage is still `refused`, a new head goes only to a member that has answered in the last 2 s. If none has, a probe goes first and meets the outage in its place.
A busy outbox renews that with each answer, so it probes each swarm once. No node or format changed.

**Why the ordinary send could not stay as it was.** A head that is saved in one round trip gives its middle all that a member needs. If that member is down, nobody can void it: the three that are down may be the next quorum,
and a deadline would trust clocks. The guard could keep the payload until a member calls for it, but it would learn who writes to a dead member's swarm, and every kind of node would need new frames.

**Cost.** A lone text takes two round trips of the worker's link and two onions, where it took one. A send guard can guess that two sends within 2 s are for one swarm.
A send is `unknown`, where it was `refused` or `queued`, if its member dies or is pushed back between the probe and the head, or between two tries at a full mailbox.
The changed timing put two more figures past [their targets](N521-targets-hidden-by-tests.md) on the tests' seeds, though neither is a send's.

**Tests.** `liars::no_lie_about_any_onion_…` and `a_head_that_a_relay_says_…` in the simulator. The second has the case that was expected to fail before.
The first version of the fix left a lost probe open beside its retry, which made a refusal `unknown`. `a_lost_probe_…` failed until that was mended.

The probe now goes [only when there is a sign of an outage](../decisions/link/one-trip-sends.md).
