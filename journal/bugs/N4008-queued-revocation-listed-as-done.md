# N4008: a queued revocation was listed as "revoked"

Status: fixed

**Found by** a tester (a model), with the network down.

**Cause.** The list showed the registrar's own row, which changes when the command is given.

**Fix.** The state is `revoking`, `reinstating` or `replacing` while the book, a lock, a team or the map lacks the order. The first version stored that, and cleared it in a later step. A command that had just reported the change as in force could then have ended before that step. So the list now works it out each time.

**Test.** `posters::an_order_is_not_listed_as_done_…` looks every 5 ms, and checks the swarms as soon as the state changes.
