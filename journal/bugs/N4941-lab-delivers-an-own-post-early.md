# N4941: the lab wrote a worker's own post down ahead of an earlier one

Status: fixed

**Found** in `fleet-staff`, seed 16, as one violation of order in 19 million checks. The history was not kept.

**What the plan shows.** The message was that worker's own post to a team, due 0.75 s after they woke. A device tells of no delivery for its own posts, so the early one was the line that the lab makes up for it. The team had one earlier post waiting.

**Cause,** by reading. The lab wrote that line from a task that it spawned on seeing the page, which on one thread runs after the client's step. Whole workers have run on several threads since the fleet's runs, so the task could run between the page and that page's deliveries. Times were also read before the lock that orders the lines.
The race itself was not reproduced.

**Fix.** The task waits for the client's signal that its step has ended, and leaves the work to a later task if another page has come. Times are read under the lock. The check is unchanged.

**Test.** `an_echo_waits_for_the_deliveries_of_its_own_step`, in the lab. It tests the new wait, so it could not be run without the fix.
