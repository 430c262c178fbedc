# A reused name, or a new address, still undid `set-site`

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. A node that took a retired host's name, or a new name and address, changed site in silence. One fire then stopped its swarm.

**Cause.** [N1873's fix](N1873-rename-undoes-set-site.md) carried the site only to a name that had none, at the same address.

**Fix.** Such a card is refused if it would change the node's site. At a new address that holds only if `set-site` chose the site and the card names one, since only then can the card be stale.

**Wrong at first.** It also refused a card that put back a name which a restore had undone. The table of decisions caught that. A later decision about a name that the key has had now wins.

**Cost.** A real move of such a node needs `set-site` first.

**Test.** `tests::sites::neither_a_former_hosts_name_…` in `swarmpost-directory`.
