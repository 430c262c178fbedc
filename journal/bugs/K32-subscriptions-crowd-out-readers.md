# Idle subscriptions kept every other reader out

Status: fixed

**Known** from a trial at 0.1.0. In the member's test model, one key's 32,768 idle subscriptions made every fetch at that member `Busy` for as long as they stayed. That takes 43 links.
A middle with 200,000 circuits likewise refused every onion, sends included.

**Cause.** Places went to whoever came first, and a subscription kept its place for good at no cost.

**Fix.** A full member ends its oldest subscription with `Busy`, and takes the newcomer. A full middle ends the oldest circuit of the guard that has the most. The reader comes back and reads from its cursor, so all take turns.
Ending the longest *idle* one was rejected: one message to their own mailbox would make all of a flooder's subscriptions the freshest.

**Cost.** At a full node an honest follower is sent away too, and gets new mail after its retry in place of at once.

**Tests.** `floods::idle_subscriptions_give_way_…` in the member, and `a_full_middle_ends_the_oldest_circuit_…` in the relay, which has room for 100. Both failed without the fix. Neither ran on real processes.
