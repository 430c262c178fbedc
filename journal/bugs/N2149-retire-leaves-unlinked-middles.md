# `retire` let the only working middles go

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. Their replacements reached no storage node, so all mail stopped.

**Cause.** It asked whether the directory could dial the replacements. The status also knew whether onions could pass them.

**Fix.** Granting and ending a retirement both use the status's test.

**Cost.** None.

**Test.** `tests::departures::no_middle_gives_way_…` in `swarmpost-directory`.
