# With reserves, losing two of five nodes ended the directory

Status: partly fixed

**Found** by the tester of the operator's tools (a model), on real processes. Five nodes stood three, one and one, so three signed. Two of those died. No leader was elected again, and no command helped.

**Cause.** Only a majority of the signers can hand over, and only a leader seats a reserve.

**Fix.** `accept-loss directory` now has the operator sign a history that names the running directory nodes as signers, if there are three. Workers have always let a history name its signers. Each node builds the same next map, and signs it only once it takes the dropped signers for lost.
A node with no map now trusts the network file's operator's key for that, as an invite does.

| Not chosen | Why |
|---|---|
| No reserves, or only where they cost no tolerated failure | Three, one and one would outlive any two nodes. But one site could sign a map alone, and its fire would leave two keys of five, which ends the map for good. 0.5.0 outlives that fire, and the manual promises it |
| Two votes for each lone node | It would outlive any site, and any two nodes but the two lone ones. The Raft library has no weights |
| Moving a seat as soon as a signer is silent | It does nothing for two that fail together, and each reboot would add handovers to every worker's map for good |

**Left.** It takes a command. No rule can go on by itself after both the loss of the three-node site and the loss of the other two nodes: the two sets of survivors share no node, so a cut between them would fork the map.
That proves it for the two lone nodes, whatever the rule. With equal votes it holds for any two signers: the lone two must be a majority to outlive the fire, so at most three can vote.
The manual now counts signers for what recovers by itself.

**Tried, and not kept: weighted votes.** A key that is listed twice signs twice, so the map's format has room for weights. All 1,023 ways to give five nodes 0 to 3 votes were run through its check of a handover.
Of those that outlive any site, every one stops when the two lone nodes go, as the proof says. That is the pair which the open test destroys, so no weights can close this bug.
The best, 1, 1, 1, 2 and 2, would narrow it from three of the ten pairs to that one. The log would need the same weights, and the Raft library's voters are a plain set. That half was not built: it means changing how the library that keeps all mail counts a majority, to spare the operator one command.

**Cost.** It needs feature level 6, and the network's first operator's key, as does every later `new-history`. Workers see a new history, and download the map whole.
A thief with that first key, even a replaced one, could give a false map to a node that has none, or to the operator's commands, if they also hold a node that is asked for it.

**Test.** `regressions/operator/reserves_outlive_two_of_five`, which failed without the fix. `open_n1874_…` in the simulator is expected to fail.
This fix caused [N2223](N2223-reseating-looks-like-a-loss.md), [N2227](N2227-reseated-directory-on-backups.md) and [N2340](N2340-reseating-seats-an-evicted-node.md).
