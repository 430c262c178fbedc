# N6371: a lost order never went again if a correction of it waited and was cancelled

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** The caller saw the order as standing and saved, and members never got it.

**Cause.** The fix of [N6032](N6032-loss-puts-an-old-order-on-top.md) gave a lost order up for a correction that was only queued.

**Fix.** Only versions that have been saved count against a lost order.

**Test.** `lost_roll_calls::a_lost_order_goes_again_although_…`.
