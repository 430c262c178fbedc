# N27: the count of missed mail was too high

Status: partly fixed

**Found by** the tester of the device (a model).

**How it showed.** After a cut catch-up and a drop, 70 of 200 messages were printed and 200 were reported as missed.

**Cause.** Every item that a page called gone was counted, even if it had been shown ahead.

**Fix.** Those are subtracted. A second process also passes the pages held ahead now (N17).

**Cost.** None.

**Tests.** `what_was_shown_is_not_counted_as_missed`, and `regressions/device/missed_count_too_high`.

**Posts from before one joined** were counted too, since a page says only how many are gone. But all mail lives equally long, so until the invitation would have expired, whatever has expired in the group is older than it.
The first page of such a group now counts none. An invitation that follows mail which expired unread may be a repeat, and earns no such trust. `posts_that_expired_before_one_joined_are_not_counted` had been expected to fail.

**What is left.** A swarm keeps one number for all that was ever dropped, so mail that expired before a later drop is called dropped (K18). The total is right. That was not attempted: it takes a list of expired runs in each shard's snapshot and index,
and a member of 0.3.0 stops serving a shard whose snapshot it cannot read. `open_n27_mail_that_expired_before_a_later_drop_is_counted_as_expired` shows it.
