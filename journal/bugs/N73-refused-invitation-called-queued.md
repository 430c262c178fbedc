# N73: an invitation that a full mailbox refused is called queued

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** The page says "Waiting: inviting …" and counts it as queued, with no word of the full mailbox. `outbox` has the same words.
The same report says that a held removal cannot be answered once its admin has been removed or demoted.

**Cause.** `Tx::owed` lists unsent invitations without their count of refusals, and the store does not keep the reason.

**Fix.** The store keeps each notice's last refusal, and `outbox` and the page give it. With that, `--wait` excuses only a full mailbox, as the manual says:
it had exited 0 after any refusal. It costs one small row for each refused notice. The fix for N39 lets a held change be given up whatever the worker's
standing, which ends the second fault.

**Test.** `owed::only_a_full_mailbox_excuses_an_invitation` in the simulator's tests of groups. On real processes: `groups/refused_invitation_called_queued`. In a browser: `browser/groups.test.js`.
