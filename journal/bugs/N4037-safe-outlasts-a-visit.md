# N4037: "safe" waited ten minutes, which is longer than a visit

Status: fixed for a worker who comes after the order's first ten minutes

**Found by** a tester (a model), who closed the browser. The board kept "has it".

**Cause.** The random wait counted from when the device got the order. Its purpose is to keep a send guard from seeing who sends just after an order is posted. A worker who comes an hour later gains nothing from it.

**Fix.** An answer's wait ends within ten minutes of when the swarm saved the order. Followers wait as before. Receipts are unchanged, since no person's action lies between the read and the send.

**Not chosen.** A wait of 30 s for all would show a group's followers to a guard twenty times more sharply. A prompt before the tab closes does not appear on phones, and would also hold up a lock or a wipe.

**What stays.** Within those first ten minutes, a browser that is killed sends the answer when it is next opened. The page says when it leaves, and has "Send now". A device whose clock is fast waits less.

**Test.** `roll_calls::an_answer_to_an_order_that_is_over_ten_minutes_old_does_not_wait` in the simulator.
