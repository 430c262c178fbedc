# N6027: after a loss, a spare registrar undid revocations

Status: fixed, but for large groups

**Found by** the tester of losses (a model).

**How it showed.** The registrar's spare device wrote the book back after a fire. It enrolled a revoked person again, and honoured a revoked invite. It also called the book whole without somebody whom it had never seen, so that she read a colleague's post. The last was the rest of [N4300](N4300-spare-registrar-vouches-for-the-book.md).

**Cause.** Admission read the employer in the applicant's lock, and not the ruling. An invite had no lock, so only the book knew of its revocation. Members took a book that had been written back for complete.

**Fix.** Admission takes the rulings of the applicant's lock and of the invite's own. Before a post, members read the locks of those whom such a book may not list. The registrar does that for `all-staff`, and its word for a team waits for those locks. See [the decision](../decisions/groups/a-book-that-is-written-back.md).

**Cost.** Each revocation, reinstatement and replacement writes one more lock, which the directory keeps, and waits for that lock's swarm. After such a loss, each enrolment reads one more lock, and a device's first post to each group reads up to one for each member.

**What is left.** In a group of over 200, only an admin can list the members. An ordinary member checks those whom an earlier book had named to it, and an outsider checks nobody. An invite that 0.7.0 revoked has no lock.

**Test.** Three tests in `staff::rebuilt`, which failed without the fix.
