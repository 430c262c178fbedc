# `group admin add --wait` exited 0 with the person no admin

Status: fixed

**Found by** the tester of groups (a model). A stepping down that also named them had been queued before.

**Cause.** Stepping down goes last, so it undid the later promotion.

**Fix.** A promotion strikes its people from a stepping down that waits. Every command that changes a group also checks its outcome against the record
before it exits 0.

**Test.** `standing::a_promotion_outlasts_a_stepping_down_that_was_queued_before_it` in the simulator's tests of groups, seen to fail without the fix.
On real processes: `groups/undone_step_down`.
