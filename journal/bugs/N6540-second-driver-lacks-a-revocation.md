# N6540: a second driver's copy brings a revoked device's mail without the revocation

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** Two drivers carried one file, and somebody was revoked between their trips. The worker opened both copies. The revoked device's text was shown as urgent, under its owner's name. This came from the fix of [N6090](N6090-second-drivers-mail-is-ignored.md), and no release has it.

**Cause,** from reading. After the first copy, `Courier::take` keeps only the errands that read mail. So it takes the second copy's mail, and ignores its book.

**Fix.** The errand for the worker's own staff list stays open too, and a second answer to it is taken like a later file's. Other organisations' lists and locks are still taken only from the first copy.

**Cost.** After a second copy, queued posts wait for the staff list once more.

**Test.** `regressions/trials/courier/second_driver_brings_mail_without_its_revocation`, on real processes. It has no simulated test yet.
