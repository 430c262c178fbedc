# N31: overlapping calls of `fetch` never ended

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** One task called `fetch` twice a second over a link with a round trip of 0.7 s. Another's call never ended.

**Cause.** Each call moved the engine's one goal forward, and all waited for the newest.

**Fix.** Calls take turns. One that finds that a round began after it was made, and has ended, needs none of its own.

**Cost.** A call may wait for two rounds, and does not cut short the back-off of the one under way.

**Tests.** `a_fetch_ends_however_often_others_are_begun`, and `requests::a_fetch_ends_though_…` in the simulator's tests of groups.
