# N6540: a second driver's copy brings a revoked device's mail without the revocation

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** Two drivers carried one file, and somebody was revoked between their trips. The worker opened both copies. The revoked device's text was shown as urgent, under its owner's name. This came from the fix of [N6090](N6090-second-drivers-mail-is-ignored.md), and no release has it.

**Cause,** from reading. After the first copy, `Courier::take` keeps only the errands that read mail. So it takes the second copy's mail, and ignores its book.

**Fix to try.** Keep the errands for the book and the locks too, or call such mail `unchecked`. An older copy that is opened last must not put an older book back. [N6325](N6325-second-carry-lacks-a-revocation.md) is much like it. No fix has been tried.

**Test.** `regressions/trials/fixes/second_driver_brings_mail_without_its_revocation` shows it.
