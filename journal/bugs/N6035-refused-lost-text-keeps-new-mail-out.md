# N6035: a refused lost text kept its sender's new mail out

Status: fixed for texts of up to 4 kB

**Found by** the tester of losses (a model).

**How it showed.** Returning files and one new report took a mailbox past its quota. A colleague's lost greeting was refused, and their new urgent text waited behind it.

**Cause.** Lost mail could use only the first of the two quotas that a mailbox has after a loss, and new mail counted against that one too.

**Fix.** A lost head of up to 4 kB may use both.

**What is left.** A lost text that is too long to be short, and too short to have parts, is still refused there, and holds up its sender's new mail to that mailbox. To end that, a sender must let new mail pass lost mail that has been refused.

**Test.** `lost_roll_calls::a_mailbox_that_is_past_its_quota_takes_a_lost_call_for_help_and_a_lost_text`.
