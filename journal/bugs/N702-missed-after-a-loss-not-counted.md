# N702: mail that was missed after a swarm's loss was not counted

Status: fixed

**Found by** a tester (a model). Its script was lost, so this account is from the test.

**How it showed.** A swarm went back, and gave new mail numbers that a reader had passed before. That mail expired or was dropped, and the reader was told of none.

**Cause.** So as not to count mail twice when it reads a mailbox again, a device remembers the highest number that it has accounted for. That outlived the history.

**Fix.** It comes down to the cursor when the mailbox's end is reached. A gap in one's own mailbox has the list of groups fetched even if it is not counted, since it may have held an invitation.

**Test.** `new_mail_that_is_missed_after_a_loss_is_counted_though_its_numbers_were_used_before`. `regressions/known/missed_mail_uncounted_after_loss` is by the tester of the core, who found it again as N602. The fetch of the list has none.
