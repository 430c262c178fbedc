# N2742: one lost member moved mail to nodes that no relay reaches

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. Six spares were firewalled from the relays. After one member's loss, or 30 s without middles, up to half of the mailboxes moved there.

**Cause.** Two holes in [N2147](N2147-mail-moves-out-of-reach.md)'s fix. Its exception for a missing copy let every such node in. And with no middle running, none counted as unreached.

**Fix.** The exception takes only as many as make five hosts. A spare is unreached until a middle says otherwise.

**Cost.** While every middle is off, a spare gets a place only by that exception.

**Test.** `a_missing_copy_takes_one_node_…` in `swarmpost-directory`.
