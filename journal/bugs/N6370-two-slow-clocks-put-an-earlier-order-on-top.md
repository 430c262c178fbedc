# N6370: with two slow clocks, an earlier order was posted again on top of a later one

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** Both of a caller's devices were an hour slow. The laptop corrected an order offline, the phone corrected it later, and the laptop then connected. Members got the laptop's words.

**Cause.** The fix of [N6050](N6050-fast-clock-keeps-an-earlier-correction.md) compared its own time, corrected to the network's, with the rival's uncorrected time. Two fast clocks had the same fault the other way round.

**Fix.** A device raises its own words only above a rival that had been saved before it gave them, which no clock can falsify. It raises a rival's words only if their time is not after their saving.

**Cost.** If both clocks are wrong and the earlier order waited for a link, the versions decide again.

**Test.** `wrong_clocks::two_clocks_that_are_wrong_alike_…` and `…::a_correction_that_waited_…`.
