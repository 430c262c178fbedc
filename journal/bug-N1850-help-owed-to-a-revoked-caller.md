# N1850: a call for help stayed owed to a revoked caller (partly fixed)

**Found by** the tester of staff (a model), on real processes.

**How it showed.** Every later `sync` exited with 4.

**Cause.** A call for help spread to all recent callers, revoked ones too, and only a save ends an unsent answer.

**Fix.** It no longer spreads to a caller whom the device knows to be revoked.

**Test.** `a_call_for_help_does_not_spread_to_a_caller_who_has_been_revoked`, in the simulator's `staff` tests.

**Cost, and what is left.** From reading, and with no test yet: an answer that was queued before the device heard of the revocation still stays owed. A caller who is reinstated is not told what was said meanwhile.
