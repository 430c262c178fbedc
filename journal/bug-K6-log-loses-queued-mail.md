# K6: harm to `mail.db-wal` lost queued mail without a word

Status: partly fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** With the page open, `send` queued a message and the page was killed. One flipped bit in the log, a cut or its deletion lost the message, and `doctor`, `repair` and `sync` exited 0.

**Cause.** Commits stayed in the log for as long as any process had the store open, and harm to the log's end looks like a power cut.

**Fix.** A `Client` moves the log into `mail.db`, and empties it, after each transaction of a program's that changes the outbox or a group, and before a drop. It must be emptied: the start of an older log would be laid over the newer file.
If a reader holds that up for half a second, a mark has whichever process ends its transaction last do it.

**Cost.** Three more fsyncs for each transaction that queues mail. Many messages in one transaction pay once.

**Tests.** `queued_mail_outlives_the_loss_of_the_log_after_a_crash`, and `regressions/known/k6_wal_loses_queued_mail`. Two older tests need mail in the log, and now commit it through `Store`.

**What is left.** The engine's own commits stay in the log. Losing them has received mail fetched and printed again, and forgets attempts, so `cancel` may not warn that one arrived. `open_k6_an_attempt_outlives_the_loss_of_the_log` shows it.
