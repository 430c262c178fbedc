# N6360: a moved worker's note and position go to the caller of an old, closed call

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** A worker had once answered a drill. Their leader gave an order, and they were then moved out of that group. `roll-call need-help` exited with 0, but its note and position went to the drill's caller and not to the leader. This came from the fix of [N6051](N6051-moved-worker-keeps-an-order.md), and no release has it.

**Cause,** from reading. `answer_current` no longer counts an ended call as open. It prefers any call that was answered before, however old.

**Fix.** An order that still stood when the worker was moved out, and that came after every call that they have answered, takes an answer that names no call. It costs nothing.

**Test.** `regressions/trials/fixes/moved_workers_position_goes_to_an_old_caller`, on real processes. It has no simulated test yet.
