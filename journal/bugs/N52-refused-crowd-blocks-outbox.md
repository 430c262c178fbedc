# Thousands of refusing mailboxes, or one dead swarm, stopped all other mail

Status: fixed

**Found by** the tester of the library (a model). Behind 4,200 full mailboxes a text to an empty one stayed queued. Behind a broadcast to a dead swarm one waited 45 s.

**Cause.** The sender kept at most 4,096 jobs, and a failing job never gave up its place. Retries went before new mail, and every first try at a dead swarm took one of the 48 places on the link.

**Fix.** Every mailbox in the outbox can have a job, and they are indexed so that this stays cheap. Text that keeps failing goes after new text. Once a swarm has been missed 15 times in a row, new mail for it goes four times a second until it answers.
Mail that is refused no longer takes turns with mail that cannot reach the swarm.

**Cost.** A few hundred bytes of memory for each mailbox with mail waiting.

**Tests.** `reaching::resuming::thousands_of_full_mailboxes_…` and `a_broadcast_to_a_hung_swarm_…` in the simulator.
