# N3226: members' timers differ if an admin steps down before posting

Status: fixed

**Found by** a reader of [N3024](N3024-timer-lost-in-a-hand-over.md)'s fix (a model), in the code. The tester of clients and a developer (both models) each showed it on real processes. That fix did not cause it.

**How it showed.** An admin set a timer of an hour, promoted a successor, stepped down, and then posted. Their own posts had the timer from then on, and nobody else's did. That lasts until an admin sets one. Each `send` says truly which timer its message has.

The tester saw two more cases, once each. An admin who has not heard of their demotion can set a timer, with the same result. And if a setter posts and is then removed, only members who had fetched that post have the timer. N3024's fix chose that, since the setter's device may have been seized.

**Cause.** A timer travels only in posts, and counts only in one that was stored while its author was an admin.

**Options.**

- Let a former admin's later post count. The record's steps have no times, and a timer's date is its setter's word. So readers cannot tell this timer from one that was set after the demotion, and a demoted admin could have all later posts erased, or kept.
- Have an admin's device date its own timer above one that it has turned down. It would then overrule a true timer whose first post it had missed.
- Put the timer in the group's record. That would do, but it changes a format that members on 0.5.0 read.

None was tried in code.

**Test**, expected to fail: `regressions/known/timer_differs_after_handover`.

## In 0.7.0
The timer is a change to the group's record. `known/timer_differs_after_handover` now passes. [Posting is not administering](../decisions/groups/posters.md) has the design and its cost.
