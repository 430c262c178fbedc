# N240 and N244: a process that could not send kept the lock for sending

Status: fixed

**Found by** the tester of the fixes to links and processes (a model).

**How it showed.** A follower could read but not open a send link, or a page was open over a replaced store. No command on the home could send. And after a follower was suspended with a text in flight, brief commands never took over.

**Cause.** A holder answered if it had any link. Each asker waited 10 s afresh, and a plain `send` lasts 4.

**Fix.** A holder answers only if its store can be read, and it has a send link or nothing to send. A question that an earlier command left counts towards the wait.

**Cost.** On a slow link a command may take the lock from a follower that is still dialling.

**Tests.** `a_page_whose_store_was_replaced_keeps_no_command_from_sending`, `a_question_that_an_earlier_command_left_counts_towards_the_wait`, and in `regressions/device/`: `reading_follower_blocks_sending`,
`page_over_replaced_store_blocks_sending` and `frozen_in_flight_outlasts_each_send`.
