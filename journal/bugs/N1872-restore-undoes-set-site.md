# A restored directory undid `set-site`

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. A corrected host went back to its first site, and one fire then stopped a swarm.

**Cause.** The directory forced its own latest `SetSite` on the newer map that it took from the fleet.

**Fix.** The roster holds the time of the fact that set each site, and an older fact yields to it. A new decision clears that time, so a slow clock cannot void it.

**Not chosen.** Only filling in missing sites: an old folder would still win when it merges.

**Cost.** One annex row for each host that `set-site` has named.

**Test.** `tests::sites::a_restored_directory_…` in `swarmpost-directory`.
