# N2521: after a restore, a signed-out device undid a sign-out by syncing

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The postmarks of [N1804](N1804-restore-undoes-sign-out.md) caused it.

**How it showed.** A signed B out, and a restore lost that. B then signed A out, and was told that it was done. A's next `sync` overruled it.

**Cause.** Moves had postmarks too, and the earlier won, however late it was shown.

**Fix.** That part is undone. One of two confirmed moves must lose, and nothing says which is the thief's. The one in force stays, and the phrase beats both. Only rescue keys keep their postmarks, since no phrase helps against a thief's.

**Test.** `regressions/known/earlier_postmark_undoes_sign_out`.
