# A lying middle can deliver a send that was called refused

Status: open

**Found** by a developer (a model) who was fixing [the same for guards](bug-K19-lying-guard-delivers-refused.md). In the simulator a middle says that the member dropped an onion unopened, and keeps it.
The next try meets a full mailbox, the send is called `refused` and cancelled, and the middle delivers it once there is room.

**Cause.** When a member is down, only the middle can say that the onion went no further, and the middle then holds the member's layer.

**Why it stays.** The worker sees the same from a dead member as from a middle that lies about one. The swarm cannot void the onion, since it may have no quorum. That leaves two ways:

- Not believing middles. That was tried: with three of five members dead, an ordinary send is then `unknown`, and `without_a_quorum_a_send_is_refused_…` fails. It ends promise 4 for every outage, to guard against an admitted node that lies.
- Sending no head until a member has answered a probe. Every send would take two round trips of the worker's link in place of one. That was not built.

**Test**, expected to fail: `liars::open_n540_…` in the simulator.
