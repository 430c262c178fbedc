# N927: the page was dead in a browser that lets sites save nothing

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** It stayed empty, with no word.

**Cause.** K43's fix keeps the page's secret in local storage, and the refusal ended its script.

**Fix.** The secret then lives in the page alone. The cost is that a reload in such a browser needs a new `swarmpost ui`.

**Tests.** `browser/details.test.js`, and `regressions/device/page_dead_without_site_data`.
