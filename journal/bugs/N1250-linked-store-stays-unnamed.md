# N1250: after the repair of a linked store, `delete` named only the link

Status: fixed

**Found by** the tester of the clients (a model), as a lead that a fixer reproduced.

**How it showed.** `mail.db` was a link to another disk, and was repaired. `delete` then said to remove `damaged-1-mail.db`. That was the link, so the deleted text stayed on the other disk.

**Cause.** `repair` sets the link aside, and only names in the home were listed.

**Fix.** The link's target and its log are named too, unless the store in use has been moved there since. The new store is still made in the home.

**Cost.** None.

**Test.** `regressions/device/linked_store_set_aside`.
