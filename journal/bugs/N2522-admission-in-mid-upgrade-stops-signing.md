# N2522: admitting a directory node in mid-upgrade stops all signing

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. It took signers of an unreleased build, at feature level 5.

**Cause.** The third fix of [K38](K38-seized-directory-node.md) signed only `Admit`. The upgraded leader took that for a warrant, and the other signers waited for a `Seat`.

**Fix.** At that level, `admit` signs both.

**Cost.** One more request there.

**Test.** `signers_of_feature_level_5_…` in `swarmpost-directory`. The tester's script, which failed without the fix, needs that build.
