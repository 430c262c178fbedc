# N6365: a board listed somebody who had left before the call

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** A poster who had not synced since somebody was moved called the roll. The board had that person as unreachable.

**Cause.** The fix of [N6043](N6043-board-omits-people.md) took the members from the record in hand when the order was queued.

**Fix.** When the device meets its order in the group's mailbox, it learns under which record that left, and takes off whoever had gone by then.

**Test.** `called::a_board_lacks_whoever_had_gone_before_the_order_…`.
