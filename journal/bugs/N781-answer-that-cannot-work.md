# N781: the page offered a change to one who cannot make it, and counted a refused invitation as queued

Status: fixed

**Found by** a developer working on the chat page (a model), in the screenshots of the tests for N73.

**How it showed.** A worker's removal of somebody is held, because they were demoted or removed meanwhile. The page offers "Do it anyway", which can only fail.
And while a full mailbox refuses an invitation, the bar at the bottom says "1 queued".

**Cause.** The button did not depend on the worker's standing. The bar added all that is owed to groups to the queued messages.

**Fix.** The button is offered to admins only, and the bar counts work for groups apart, as "to do". It costs nothing.

**Tests.** All three in `browser/groups.test.js`.
