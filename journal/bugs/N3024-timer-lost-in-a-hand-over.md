# N3024: a group's timer was ignored once its setter had left

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** An admin changed the timer, posted, promoted a successor and left. The successor then fetched that post, and kept the old timer.

**Cause.** A post's timer counted only if its author was an admin when it was fetched.

**Fix.** It also counts if the record shows that they were one when it was stored, and have since left or been demoted. An admin who has been removed gets no such credit, as with roll calls: their device may have been seized.

**Cost.** The group's record is opened for a post that brings a new timer from somebody who is no admin.

**Test.** `regressions/device/timer_lost_in_handover`.
