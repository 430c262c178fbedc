# A lying middle can deliver a send that was called refused

Status: open

**Found** by a developer (a model) who was fixing [the same for guards](bug-K19-lying-guard-delivers-refused.md). In the simulator a middle says that the member dropped an onion unopened, and keeps it.
The next try meets a full mailbox, the send is called `refused` and cancelled, and the middle delivers it once there is room.

**Cause.** When a member is down, only the middle can say that the onion went no further, and the middle then holds the member's layer.

**Why it stays.** The worker sees the same from a dead member as from a middle that lies about one. The swarm cannot void the onion, since it may have no quorum. That leaves two ways:

- Not believing middles. That was tried: with three of five members dead, an ordinary send is then `unknown`, and `without_a_quorum_a_send_is_refused_…` fails. It ends promise 4 for every outage, to guard against an admitted node that lies.
- Sending no head until a member has answered a probe. That was built, in ten lines: a new head is first asked after, goes to the member that answered, and is `unknown` if a middle then blames that member.
  It stops the lie, and an outage is still `refused`. But every send then takes two round trips of the worker's link and two onions. In the simulator an urgent text behind a long outbox missed its 5 s,
  both tests of sends behind 25 groups' backlogs failed, and three more that take the first onion for the head need rewriting. It was not tried on real processes, and is not in the code. It is the fix that is left.

Having the guard keep the payload until the middle says that the member is up would cost only a round trip inside the fleet. But it tells a send guard which sender writes to a dead member's swarm, and so was not built.

**Test**, expected to fail: `liars::open_n540_…` in the simulator.
