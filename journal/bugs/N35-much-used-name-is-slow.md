# N35: each file of a much-used name took longer to write

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** With 11,000 earlier files called `report.csv`, 90 new ones took 10 s, against 0.4 s.

**Cause.** Each file tried every number from 1, and read each file of its own size.

**Fix.** After 20 numbers, the next comes from a hash of the contents, so the same file still finds its own copy. Such names have numbers of up to eight digits, in no order.

**Test.** `a_much_used_name_is_not_tried_number_by_number`. `regressions/field/same_name_slows_fetch` was wrong before, and is right.

**Guessed wrong.** The first try numbered by the message's row, as the report proposed. The script still took 10 s: a folder may be older than the store, so low rows land among the taken numbers.
