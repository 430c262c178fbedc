# Expired mail was stored again after a pause of a guard

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** At a retention of 2 s, a send guard that was paused for 6 s delivered an old copy of a message that had expired.

**Cause.** A node threw away what waited in its sockets only after a stall of 10 s, and IDs are forgotten with their mail. Reading found two more ways, at any retention that a pause outlasts.
A guard threw away only what came from other nodes, and not what came from workers. And it sent an onion's spare route whenever it woke.

**Fix.** The stall that counts is 10 s, or the retention if that is shorter. A worker's link that has lived through one is closed at its next onion, and a guard tries no route of an onion that is as old.
IDs could not simply outlive their mail, since a resend after expiry must be stored again.

**Cost.** After a guard's stall, each of its workers dials once more. A network that holds a packet for longer than the retention can still bring mail back: no node can tell that from a resend.

**Tests.** `an_onion_that_waited_through_a_stall_of_its_guard_…` in `swarmpost-net`, `a_guard_that_wakes_from_a_long_stall_sends_no_spare` in the relay,
`a_send_that_waited_in_a_socket_for_longer_than_a_short_retention_…` in the member, and `regressions/known/k12_expired_mail_comes_back`.
