# A relay that had never started covered its duty

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. `network sites` said that a site's loss "would stop nothing", and it stopped all mail.

**Cause.** It counted the roster's relays.

**Fix.** It counts those in the workers' map.

**Cost.** None.

**Test.** `tests::sites::a_relay_that_has_never_started_…` in `swarmpost-directory`.
