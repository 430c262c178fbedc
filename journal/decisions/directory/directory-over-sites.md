# Spreading the directory over sites

**Problem.** Every directory node voted and signed. With three of five in one site, that site's loss left mail flowing, but nothing could be repaired and no map could change. The status only said so.
A fleet that began well got there too: of two, two and one, a single lost node left a site whose loss would stop the directory.

**Choice.** The signers are the most nodes that keep a living majority outside every site. The lost give up their seats first, and then the fullest site's nodes, non-signers first. If no three would do, all sign, as before.
The rest are reserves: Raft learners that are never promoted. The choice is a function of the committed roster, so it needed no new format.

| living nodes by site | signers | outlives, with no wait |
|---|---|---|
| 2, 2, 1 | 5 | any site, or any two nodes |
| 2, 1, 1; 3, 1, 1; 5, 1, 1 | 3 | any site, or one signer |
| 3, 2, 2 | 7 | any site, or any three nodes |
| 1, 2, 1, and one lost | 3 | any site, or one signer |
| 3, 2 | 5 | the smaller site; the status says so |

| option, on paper | why not |
|---|---|
| Refuse a card that would crowd a site | It mends nothing that `set-site` reveals or a loss causes, and a move passes through crowded layouts |
| Reserves outside the Raft group | They know of no leader, so each would survey the fleet every 10 s and never be ready |
| Spread the votes, and let all sign | A map needs a majority of the signers, so the site would still stop it |
| Start directory nodes on other sites' hosts | The operator chooses which machines hold a signing key |

**Cost.** Three, one and one used to outlive any two nodes. It now outlives one signer at a time, until that is declared lost and a reserve takes its seat. Two keys then sign a map, where three did.
Each change of seats adds a handover to the map. Only being declared lost moves a seat, so restarts add none. A signer gives way only while all who are to sign are running.

**Limit.** With directory nodes in fewer than three sites, some site has half of any set of signers. No choice helps, and the status is Degraded until nodes are admitted elsewhere.

**Tests.** The last four in the simulator's `tests/sites.rs`.
