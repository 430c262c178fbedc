# N6372: a loss took the position of a call for help that was later given a note

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** A member gave a position, and then a note. After a loss the board had only the note.

**Cause.** The fix of [N6030](N6030-loss-calls-somebody-safe.md) sent only the answer in force, and the board recalls the position from the earlier one.

**Fix.** If the call for help in force lacks a note or a position, its earlier words since the last "safe" go again as they were sealed.

**What is left.** Only the device that gave the earlier words can send them, and only those among the answers that the last one names singly.

**Test.** `lost_roll_calls::a_lost_call_for_help_comes_back_with_the_position_…`.
