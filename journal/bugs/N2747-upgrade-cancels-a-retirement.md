# N2747: the end of an upgrade cancelled a lost node's retirement

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. The node had been retired under 0.5.0. When it was switched on, it was a member again.

**Cause.** [K38](K38-seized-directory-node.md)'s fix drops any retirement that the operator has not signed. 0.5.0 kept no such signature, and a lost node's state does not show one.

**Fix.** The version that raises the feature level lists the retiring nodes in the roster. Signers take that for a warrant, and let no later version add to it.

**Test.** `a_lost_nodes_retirement_outlasts_…` in `swarmpost-directory`.
