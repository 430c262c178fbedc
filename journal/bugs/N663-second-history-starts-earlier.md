# N663: a second restore's history could start before the first's

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** `new-history` had been run with a clock that was half an hour fast, which the guide allows. After a second restore within that time it exited 0, and workers could not send.

**Cause.** A history is numbered by the time, and above the restored map, but not above the maps that the folder had kept.

**Fix.** It starts above those too.

**Tests.** `a_history_starts_above_a_lost_one_whose_clock_was_fast` covers the sum, and `regressions/operator/second_history_starts_earlier` the command.
