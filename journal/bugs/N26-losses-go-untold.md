# N26 and N260: losses and expiries went untold

Status: fixed

**Found by** the tester of the device (a model). N260 was found by the tester of the worker's commands (a model).

**How it showed.** A follower was never told of a loss, or that held files would expire. A `sync` that was cut, or `doctor`, used up the count of missed mail.

**Cause.** Each command compared the counts with those at its own start, and a follower did so only after connecting.

**Fix.** The store keeps the counts last told, for each mailbox, and they are recorded after the telling. A follower looks at most a second after each change, and every ten minutes.
It tells of groups' events and questions then too, and repeats only what has changed.

**Cost.** One more setting. A store of an earlier release has none, so its old counts are told once more.

**Tests.** `missed_mail_that_doctor_learnt_of_is_told_once`, `a_follower_warns_of_a_file_that_will_expire_without_reconnecting`, and `regressions/device/follower_not_told_of_loss`, `expiry_notice_swallowed` and `follower_never_warns`.
