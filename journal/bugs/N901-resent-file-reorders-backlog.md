# N901: a file that one history held twice put a backlog out of order

Status: fixed

**Found by** the tester of the clients' record (a model).

**How it showed.** `accept-loss` gave up a part of a file, and the file was sent again. Any later catch-up printed its newest mail before the backlog, and told of a loss.

**Cause.** An ID that had been shown ahead and was then met at the cursor was taken for proof of another history.

**Fix.** For a file it is no proof. The file keeps the place where it was shown, unless a page proves that the swarm has lost it there.

**Tests.** `a_file_that_one_history_holds_twice_does_not_reorder_the_backlog`, and `regressions/known/resent_file_reorders_backlog`.
