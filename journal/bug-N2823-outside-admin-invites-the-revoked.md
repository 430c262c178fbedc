# N2823: an admin from outside adds a revoked worker, and is not told

Status: open

**Found by** the second tester of groups (a model). `group add --wait` exited with 0 and named nobody as uninvited. After a reinstatement the worker had no invitation.

**Cause.** Such an admin has no book to refuse the addition by. An invitation that meets `Revoked` counts as sent, and waits for its weekly repeat.

**Fix.** None was tried, since it was found too late. The one to try keeps the refusal for `uninvited`, without making every later sync fail.

**Test.** `groups/outside_admin_invites_the_revoked`, which is expected to fail.
