# N2823: an admin from outside adds a revoked worker, and is not told

Status: fixed

**Found by** the second tester of groups (a model). `group add --wait` exited with 0 and named nobody as uninvited. After a reinstatement the worker had no invitation.

**Cause.** Such an admin has no book to refuse the addition by. An invitation that meets `Revoked` counts as sent, and waits for its weekly repeat.

**Fix.** The refusal is logged as a rejection that names the person. So `group add` exits with 3, or a later command tells of it once. Adding them again sends a new invitation.

**What failed.** The first version also read their lock, which put them out. `undoing::lost_mail_and_an_invitation_wait_for_a_reinstatement` then failed, since no invitation followed a reinstatement.

**Cost.** An admin hears the same if an unanswered invitation is repeated to somebody who has been revoked since.

**Test.** `groups/outside_admin_invites_the_revoked`, which had been expected to fail. It now also demands that the second addition works.
