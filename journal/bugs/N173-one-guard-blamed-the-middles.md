# One guard that could not dial out made the status Failing

Status: fixed

**Found by** the second tester of the operator's tools (a model). Mail flowed, three sound middles were blamed, and a critical alert fired.

**Cause.** Any one node's word made another undiallable.

**Fix.** Only the directory's word counts, since it dials back every node. A guard that really has no link to a middle is named itself (N172).

**Test.** `a_guard_that_cannot_dial_out_does_not_make_its_peers_undiallable`, in `swarmpost-directory`.

**Left.** A directory that cannot dial out still blames the fleet.
