# N2500: an addition that was refused later undid a removal

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** Ada's `group add` of a revoked colleague exited with 3. They were reinstated, and Ben added and removed them. Ada's next `sync` let them in again.

**Cause.** The fix of N2224 kept the addition for a reinstatement, outside the queue of intents. So it escaped every rule that holds an old change.

**Fix.** Nothing is kept. The command exits with 2 and changes nothing. Teaching the kept addition each of those rules was rejected.

**Cost.** The admin must add them again after a reinstatement. `undoing::lost_mail_and_an_invitation_…` checks that a refused invitation is repeated. Its inviter is now an outsider, who does not hear of the revocation.

**Test.** `groups/refused_addition_undoes_removal`.
