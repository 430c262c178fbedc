# The status was Healthy with all mail in one of three sites

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. That site's fire stopped all mail.

**Cause.** Those two findings were only notes, however many sites there were.

**Fix.** With three sites they are Degraded, like those for relays and the directory.

**Cost.** A third site with no storage now makes the status Degraded.

**Test.** `findings::tests::one_of_three_sites_…` in `swarmpost`.
