# N2344: a directory node that returns on 0.5.0 cannot rejoin

Status: open

**Found by** the tester of the nodes' fixes (a model), on real processes. The node was declared lost, and missed the upgrade. The status calls it away, not too old. Upgrading it mends that.

**Cause.** Since the fix of N2440, directory nodes send each other the frame `Deposits` whenever they connect. 0.5.0 calls that malformed, and drops the link.

**Why it is open.** It was found too late for a fix to be tried. Sparing it that frame is not enough: it cannot read the signed reports of [K38](bug-K38-seized-directory-node.md)'s fix, so as a leader it would hear nobody.

**Test.** `regressions/operator/old_directory_node_stays_away`, expected to fail.
