# N3028: a timer opened a revoked device's roll call

Status: fixed

**Found by** the tester of clients (a model), on real processes. Once a timer had erased the order, the call was open. `need-help` then meant its note and position for that call, and not for the true caller.

**Cause.** Only the order's post said that a call was in doubt.

**Fix.** A revoked caller's call with no post is in doubt. A signed-out device's unanswered call goes with its order.

**Cost.** A true call from before a revocation is no longer open once its order has disappeared.

**Left.** A sign-out that is first heard of after the order has disappeared closes no call. Answers go to the owner's mailbox, which that device cannot read.

**Test.** `groups/timer_opens_a_thiefs_roll_call`, the tester's script, which was wrong without the fix. The case of a sign-out has none.
