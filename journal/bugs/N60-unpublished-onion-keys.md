# The status was only Degraded while stale onion keys stopped all mail

Status: fixed

**Found by** the tester of the operator's tools (a model). Every node was restored without `keys/`, and the directory waited for one relay, so the map kept the old keys.

**Cause.** Nothing compared a node's keys with the one in the map.

**Fix.** A node is ready only while it holds its published key, so `/readyz`, `node ready` and the count of relays agree. Such a member is no spare for `ok-to-stop`, and a shard with no other running voter is Refusing. The verdict and `SwarmpostSwarmOut` follow from those. Mail still waits for the directory, as the status says.

**Test.** `nodes_whose_new_onion_keys_are_not_published_are_not_said_to_serve`, in `swarmpost-sim/tests/directory_recovery.rs`.
