# N2620: the status was Healthy while a map could not get its signatures

Status: fixed

**Found by** a reader of the code (a model). It was shown in the simulator, by dropping the followers' signatures. No ordinary fault is known to do that on real processes.

**Cause.** The status counted the signers that report, not those that sign. No version can follow an unsigned one, so no node would have been replaced.

**Fix.** Once a version has waited 10 s, the leader names the signers that it lacks, and the status and the monitor say Degraded. A signer logs what it refuses.

The first try called those signers not ready, and went by that. On real processes it raised a false alarm for a node that signed, but had yet to copy the deposits.

**Cost.** After the upgrade, 0.5.0's program cannot read the status while that lasts.

**Tests.** `seized::the_status_names_signers_…` in the simulator, and `a_change_that_cannot_get_its_signatures_…`.
