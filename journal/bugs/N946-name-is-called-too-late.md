# A short `fetch` never got as far as the DNS name

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** Every guard that a worker knew had gone, and the DNS name led to new ones. A minute of `fetch --timeout 5`, run again and again, never looked the name up.

**Cause.** Each round of knocks asked one of the worker's three guards of the other duty, and the name only after them, at over 5 s. Each process started over.

**Fix.** The first such round asks all three, and the second the name. The worker's own guards still come first.

**Cost.** Two more knocks in each search. The name is looked up about 2 s sooner in an outage. A timeout of under about 4 s still ends before it.

**Tests.** `commands_that_last_five_seconds_…` in the simulator's `reaching::returns`, and `regressions/operator/name_is_called_too_late`.
