# N1843: a second device could not withdraw an unused invite

Status: fixed

**Found by** the tester of staff (a model), on real processes. A linked laptop imported a file that lacked John, and said "in force". John then enrolled, and read his team's posts.

**Cause.** A row that had only been invited was kept out of the book, so no other device had a row to revoke.

**Fix.** Every row is in the book. That also removes the ruling of serial 1, by which a change of teams forced a row in. A registrar publishes its rows from 0.5.0 once, when it first connects.
Reading the code showed a second way: a device revoked an invite that another had seen used, and then skipped the lock, since the row's ruling had not changed. It now offers the lock.

Sealing such rows for the registrar alone was weighed. It needs a second kind of slot, which 0.5.0 would drop when it writes the book.

**Cost.** A first import uploads the whole book, and each row is written again at enrolment. Colleagues' devices hold the names of people who have yet to enrol, though they do not list them. Neither was measured. No format changes.

**Left.** An invite that 0.5.0 made is unknown to other devices until the one that made it has connected with this release. Publishing those rows has no test.

**Tests.** `in_force::another_device_withdraws_an_unused_invite` in the simulator's `staff` tests, and `groups/other_registrar_device_admits_leaver`.
`revoking_an_invite_that_another_device_has_seen_used_…` passes without its fix, presumably since in so small a staff every device draws the lot to keep each lock.
