# N4034: after a loss, dropped mail that went again filled the quota

Status: fixed

**Found by** a tester (a model), on real processes.

**Cause.** The record of the drop was lost with the mail, and the swarm could not tell a resend from new mail.

**Fix.** Resends carry a mark. After a loss, unmarked mail [may use a second quota](../decisions/storage/one-date.md#hand-over).

**Cost.** For 90 days a mailbox in such a shard can take twice the disk.

**Test.** `dates::dropped_mail_that_goes_again_…` in the simulator, which fails with the tooth `room-for-new-mail`.
