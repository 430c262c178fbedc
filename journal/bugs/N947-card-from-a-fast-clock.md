# N947: a card that a fast clock had made could not be replaced once `card` was deleted

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** With no last card, the serial came from the clock alone, and stayed below the admitted one.

**Fix.** It is also above the serial in the node's cached map.

**Tests.** `a_card_from_a_fast_clock_…`, in the operator's tests, and `regressions/operator/card_from_a_fast_clock`.
