# N2544: a linked device's search put the latest sent mail last

Status: fixed

**Found by** the tester of the apps' fixes (a model).

**How it showed.** After 60 reports and one answer, a newly linked phone found 50 reports and not the answer.

**Cause.** N1835's fix gave early rows to all history. No mailbox holds sent mail, however new it is, and search goes by row.

**Fix.** Sent mail takes early rows only until the history comes to a message that a mailbox still held.

**Cost.** None.

**Tests.** `regressions/device/linked_search_is_not_latest_first`.
