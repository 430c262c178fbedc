# N4260: a correction was ignored once its caller had gone

Status: fixed

- **Found by** a tester (a model), within an hour of [versions](../decisions/device/order-versions.md).
- **How it showed:** A deputy corrected an order and was then revoked. A member who connected afterwards kept the first words on top.
- **Cause:** Every post of a call was judged by whether its author may call the roll now, though the call itself had passed that test.
- **Fix:** A post that was stored before its author went counts, if the reader has a call of theirs in that group. A post that was saved after a revocation still does not count.
- **A first fix** let a known call take every later post of its caller. A poster who had been removed, and had not heard, then corrected an order for everybody (N4267).
- **Test:** `versions::a_callers_last_words_stand_…` and `versions::a_correction_that_is_saved_after_…`.
