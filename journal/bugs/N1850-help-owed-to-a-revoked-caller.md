# N1850: a call for help stayed owed to a revoked caller

Status: fixed

**Found by** the tester of staff (a model), on real processes.

**How it showed.** Every later `sync` exited with 4.

**Cause.** A call for help spread to all recent callers, revoked ones too, and only a save ends an unsent answer.

**Fix.** It no longer spreads to a caller whom the device knows to be revoked. An answer that was queued earlier, and that such a caller's mailbox has refused, is no longer counted as owed. It is still shown as refused, and tried again, in case they are reinstated.

**Test.** `a_call_for_help_does_not_spread_to_a_caller_who_has_been_revoked` and `an_answer_that_was_queued_before_its_callers_revocation_is_not_owed`, in the simulator's `staff` tests.

**Cost, and what is left.** A caller who is reinstated is not told what was said meanwhile.
