# N6302: a former poster was offered a withdrawal that was refused

Status: fixed

**Found by** the tester who checks the record (a model).

**How it showed.** Their announcement had `may_revise`, and `withdraw` exited with 2.

**Cause.** The line did not ask whether its author may still post.

**Fix.** It asks.

**What is left.** Nobody can withdraw that announcement until its author may post again.

**Test.** `revising::a_former_member_is_offered_no_change`.
