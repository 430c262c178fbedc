# N6322: a courier's trip dates a block by the device's wrong clock

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** A phone blocked somebody and lifted the block. A laptop in camp, whose clock was a day slow, then blocked them. After a trip and a sync, neither device had the block. By reading, timers and contacts can lose in the same way. 0.7.0 does the same.

**Cause,** from reading. A file does not ask for the network's time with the worker's list. `take_list` uses the device's clock instead, and the decision then counts as dated for good.

**Fix to try.** Leave a decision undated until an answer has a time. Asking for the time by courier would not help, since it is days old when it arrives. No fix has been tried.

**Test.** `regressions/trials/courier/courier_trip_dates_a_decision_by_the_wrong_clock` shows it.
