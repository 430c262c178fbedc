# N6055: correcting a replaced call gave members two orders

Status: fixed

**Found by** the tester of the pages (a model).

**How it showed.** A replaced call's board showed its order as current. Correcting it there put it on top beside the caller's later order.

**Cause.** A correction raised its own call and replaced no other. The board never said that a call was replaced.

**Fix.** A caller has one order at a time in a group: the one with the highest version. The board and the caller's banner say when a call has been replaced. Commands without a number take the call that stands.

**What was guessed wrong.** A warning in the dialog was proposed. That would have left the two orders.

**Test.** `standing_orders::correcting_a_replaced_call_leaves_one_order_…`.
