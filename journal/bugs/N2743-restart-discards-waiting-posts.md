# N2743: a member that was off while its posts waited discarded them

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. The fix of N2523 caused it.

**How it showed.** The member started just over half a retention after the loss. The records were back, but it offered none of 3 posts.

**Cause.** Its mark did not say what was left. So after a restart it offered everything, or nothing once that might revive mail.

**Fix.** `handed-over-in-part` lists the posts that are left, and only those are offered again. An empty mark, which no release wrote, has the whole log offered. A log that is set aside again loses the mark.

**Test.** `known/restart_discards_waiting_posts`.
