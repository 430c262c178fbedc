# N1842: revoking somebody dropped the answers that they had saved

Status: fixed

**Found by** the tester of staff (a model), on real processes.

**How it showed.** The registrar revoked somebody and then fetched. Their saved position, or their "safe", never reached the board.

**Cause.** The caller asked whether the person is revoked now, and not whether they were when the reply was saved.

**Fix.** That of [N1841](N1841-sign-out-hides-a-call-for-help.md).

**Test.** `answers_that_were_saved_before_a_revocation_count_when_they_are_fetched_after_it`, in the simulator's `staff` tests.

**Cost, and what is left.** As for N1841. A thief's answer from before the revocation now counts in either order, and is marked as revoked. From reading: a lock forgets its revocation's date on reinstatement, so a reply saved in between counts if it is fetched afterwards, unless its device was signed out.
