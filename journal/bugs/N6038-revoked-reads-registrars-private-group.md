# N6038: a revoked person read on in the registrar's private group

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** The registrar added a colleague to a private group on its laptop, and revoked them on its phone. The command exited with 0. A member's next post reached the revoked device.

**Cause.** Members read no book before a post to any group that only the registrar administered. But a revocation read and awaited only the teams, so the phone went by its old record of the private group.

**Fix.** Only a team's charter spares its members the book. A revocation also reads again every private group that the registrar administers, if another device or admin may have changed it.

**Cost.** Posts to the registrar's private groups wait for the book as others do, the registrar's own too, and take two trips by courier.

**Test.** `staff::behind::a_revocation_on_the_registrars_phone_…`, which failed without the fix, and the seeded story beside it.
