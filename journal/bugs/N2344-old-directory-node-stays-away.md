# N2344: a directory node that returned on 0.5.0 could not rejoin

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The node was declared lost, and missed the upgrade. The status called it away, not too old.

**Cause.** Three, all from earlier fixes. 0.5.0 hangs up at the frame `Deposits`, which directory nodes have sent each other since N2440. It was not called ready without an onion key in the map, which no directory node has.
And it cannot read the signed reports of [K38](K38-seized-directory-node.md)'s fix, so as a leader it would hear nobody.

**Fix.** From feature level 7, deposits travel in a control frame, which 0.5.0 passes over. A follower whose report the leader has not read in 500 ms asks for the leader's own, and campaigns against it if that shows it too old.

| Not chosen, on paper | Why |
|---|---|
| Reports that 0.5.0 can read | As leader it would commit changes without warrants, and nobody would sign them |
| Refusing it votes | It may have the only log that can win |

**Cost.** A feature level. Until that node is upgraded, the status is Degraded and it keeps no deposits. So it does not count for a sign-out, and after `accept-loss` readers wait for its upgrade.

**Test.** `regressions/operator/old_directory_node_stays_away`, which failed without the fix. It now also makes the old node win an election.
