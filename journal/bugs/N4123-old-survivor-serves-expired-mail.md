# N4123: a shard that went on from an old copy served mail that had expired

Status: fixed

**Found by** a developer (a model), in the code, and then shown in the simulator.

**How it showed.** A member was off while two texts expired. The rest of its swarm burnt, and the loss was accepted with its log. Readers got both texts.

**Cause.** The rule for expired mail covered only what was stored again. That log had never heard of the expiry, and its clock had stood still.

**Fix.** Before it begins an epoch, a leader expires its mail as far as [the directory has heard](../decisions/storage/one-date.md), within the stretch that both logs share.

**Left.** A restore of every node takes the directory back too, so the backup's mail waits again.

**Test.** `custody::a_shard_that_goes_on_from_a_member_…` in the simulator, which failed before.
