# K6: harm to `mail.db-wal` lost queued mail without a word

Status: fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** With the page open, `send` queued a message and the page was killed. One flipped bit in the log, a cut or its deletion lost the message, and `doctor`, `repair` and `sync` exited 0.

**Cause.** Commits stayed in the log for as long as any process had the store open, and harm to the log's end looks like a power cut.

**Fix.** A `Client` moves the log into `mail.db`, and empties it, after each transaction of a program's that changes the outbox or a group, and before a drop. It must be emptied: the start of an older log would be laid over the newer file.
If a reader holds that up for half a second, a mark has whichever process ends its transaction last do it.

**Cost.** Three more fsyncs for each transaction that queues mail. Many messages in one transaction pay once.

**Tests.** `queued_mail_outlives_the_loss_of_the_log_after_a_crash`, and `regressions/known/k6_wal_loses_queued_mail`. Two older tests need mail in the log, and now commit it through `Store`.

**The engine's own commits.** That fix left them in the log. Losing them had mail printed again, and forgot attempts, so `cancel` might not warn that one had arrived.
The log is now also moved after a message's first attempt and when it becomes unknown, after every change by a program, and before `fetch` prints a batch. Each costs three more fsyncs.
What stays in the log is mail that nobody has been shown, which is fetched again. A reader that has outlasted one wait is not waited for again, or a suspended one would cost each commit half a second.
The tests are `an_attempt_outlives_the_loss_of_the_log`, which had been expected to fail, and `an_attempt_that_is_under_way_…`.
