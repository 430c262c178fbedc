# N6325: a second `carry` brings a revoked device's mail without the revocation

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** A swarm was away, so the driver carried the file again later, as the program advises. Somebody was revoked in between, and their device wrote. Those texts were shown as urgent, under the person's name. This came from the fix of [N6089](N6089-outage-spends-the-trip.md). By reading, a `carry` that is stopped and resumed does the same in 0.7.0.

**Cause,** from reading. A second try asks only what has no answer yet. The file can then have a mailbox that was read hours after the book, and `take` does not compare the two times.

**Fix to try.** Date the answers about records. Call a colleague's mail `unchecked` if it was saved well after the book was read. That needs some slack, or an ordinary trip's mail would lose its names. No fix has been tried.

**Test.** `regressions/trials/courier/second_carry_brings_mail_without_its_revocation` shows it.
