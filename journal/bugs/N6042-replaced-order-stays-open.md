# N6042: a replaced order stayed open once the new call's first post had expired

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A member who was away for over two weeks got only the new call's correction, and had both orders open. After its closing, the old order was the one on top.

**Cause.** Only a call's first version replaced other calls.

**Fix.** A correction replaces the caller's other calls too, which also ends [N6055](N6055-two-orders-from-one-caller.md). A closing must not, or tidying an old call would take off the new one. So its label names the version that it closes, and that version is kept under the closing's own ID. It is thus void if the closing proves to be a thief's.

**Cost.** A closing's label is 17 bytes longer.

**Test.** `standing_orders::a_later_call_replaces_an_order_although_its_first_post_has_expired`.
