# N2702: a member that had been called diverged deleted its log

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** After a whole restore, a later disk returned while another member was a learner. It deleted 12 logs, and 0 of 8 saved texts came.

**Cause.** Setting a log aside takes most of the holders' word, and deleting it most of the voters'. With a learner, the second came first.

**Fix.** A copy that any peer has called diverged is set aside when it would have been deleted. So one seized member can make a leaving one keep its log.

**Test.** `known/member_deletes_last_copy_after_restore`.
