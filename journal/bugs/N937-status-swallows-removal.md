# N937: `status` used up the notice of what a removal had cost

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** `status` printed it on standard error, which a status bar throws away, and the next `fetch` said nothing.

**Cause and fix.** It took all the news of groups. While that holds a removal of the worker, it now leaves it for a command that fetches.

**Tests.** `status_leaves_the_news_of_a_removal_for_a_fetch`, and `regressions/device/status_swallows_removal`.
