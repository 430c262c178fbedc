# N2741: members that went off while retiring were barred after `accept-loss`

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. Five retiring members lost power before their shards had moved. Their disks were sound, but they could never hand the mail over.

**Cause.** Retiring a running node means "move its mail", and retiring a lost one means "forget it". The directory did not remember which was meant.

**Fix.** [The roster's note](N2740-new-leader-ends-a-hand-over.md) is made only for a node that was retired before it was lost. Accepting the loss of a shard marks such holders as owing mail, so they stay until they return or are evicted. The status settles meanwhile.

**Tests.** `regressions/operator/lost_in_mid_retirement_is_barred`, and `a_loss_keeps_the_members_…` in `swarmpost-directory`.
