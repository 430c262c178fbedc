# N4300: a registrar's spare device called a book whole that lacked a revocation

Status: fixed

**Found by** a developer (a model), in the code, and then shown in the simulator.

**How it showed.** One of a registrar's devices revoked somebody, and the swarm then burnt. The other device connected first, and wrote back the book as it knew it. The revoked person read the next post.

**Cause.** That device read only the locks that it already knew to shut somebody out, and did not wait for those. Without a loss there is no such fault: a write names the record before it, and entries merge.

**Fix.** See [the poster shuts people out](../decisions/groups/who-is-out.md#a-registrar-that-is-behind).

**Cost.** After a loss that takes the book's mirrors too, the registrar reads one lock for each of its staff, 32 at a time, and posts wait for the last. With 60,000 staff and a round trip of 300 ms that is about ten minutes, by arithmetic. A swarm that is down holds it up, and the registrar's sync says that a change is owed.

**Limit.** The device cannot ask about an address that it has never seen, and a lock that was lost with the directory tells nobody. The other device puts both back when it connects. The first became [N6027](N6027-spare-registrar-undoes-revocations.md).

**Test.** `who_is_out::a_registrars_device_that_has_missed_a_revocation_…`, which failed without the fix.
