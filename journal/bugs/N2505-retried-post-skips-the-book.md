# N2505: a post that was tried again did not read the book again

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** A post was tried in an outage, and the machine slept through a revocation. On waking, that post and a newer one reached the revoked member.

**Cause.** The fix of N1854 read the book only before a job's first try.

**Fix.** It is read before each try. A try that is put off for over 5 s reads it again.

**Cost.** In an outage, each try of a post to a private group takes two small reads more, unless the device follows its mail.

**Test.** `groups/retried_post_skips_the_book`. It can still fail through [N2310](N2310-wait-for-the-book-ends-in-a-sleep.md).
