# N4260: a correction was ignored once its caller had gone

Status: fixed

- **Found by** a tester (a model), within an hour of [versions](../decisions/device/order-versions.md).
- **How it showed:** A deputy corrected an order and was then revoked. A member who connected afterwards kept the first words on top.
- **Cause:** Every post of a call was judged by whether its author may call the roll now, though the call itself had passed that test.
- **Fix:** A known call takes every later post of its caller. So does a new call that was stored before they went, if it replaces one of theirs. A post that was saved after a revocation still does not count.
- **Cost:** A demoted admin with an altered program can correct a call that they made as an admin. They could already post the same words as urgent.
- **Test:** `versions::a_callers_last_words_stand_…`.
