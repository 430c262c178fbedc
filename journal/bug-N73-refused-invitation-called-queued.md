# N73: an invitation that a full mailbox refused is called queued

Status: open

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** The page says "Waiting: inviting …" and counts it as queued, with no word of the full mailbox. `outbox` has the same words.
The same report says that a held removal cannot be answered once its admin has been removed or demoted.

**Cause.** `Tx::owed` lists unsent invitations without their count of refusals, and the store does not keep the reason.

**What is left.** No fix was tried for the first. The fix for N39 lets a held change be given up whatever the worker's standing, which should end the second; nobody has tried it on the page.

**Test.** `regressions/groups/refused_invitation_called_queued` is expected to fail.
