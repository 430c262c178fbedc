# N936: `doctor` overlooked a message from the page that was not sent

Status: fixed

**Found by** the tester of the clients (a model).

**Cause and fix.** It counted only the outbox, and exited 0. It now counts what could not be queued too.

**Tests.** `what_the_page_left_goes_first_is_listed_and_is_not_deleted_unasked`, and `regressions/device/doctor_misses_not_sent`.
