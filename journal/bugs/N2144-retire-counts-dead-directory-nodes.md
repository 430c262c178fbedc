# `retire` counted dead directory nodes

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. With one of four dead, a running one retired, which left two.

**Cause.** Only relays and storage nodes had to give way to nodes that run.

**Fix.** So do directory nodes.

**Cost.** A replacement must be started first, as the guide says.

**Test.** `tests::departures::a_running_directory_node_…` in `swarmpost-directory`.
