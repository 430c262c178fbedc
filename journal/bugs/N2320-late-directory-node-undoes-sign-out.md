# N2320: a lost swarm, a new directory disk and one late node undid a sign-out

Status: fixed

**Found by** the fixer of swarms (a model), on reading the fix of [N2061](N2061-dead-directory-node-delays-reads.md), and shown in the simulator.

**How it showed.** Of three directory nodes, one missed a sign-out, one got a new disk, and the third was slow. After `accept-loss` the signed-out device read mail.

**Cause.** A timer ended the wait for the third: 10 s at first, and then 1 s.

**Fix.** After its own loss a shard waits for every signer that is not declared lost. The network is not `settled` meanwhile.
N2061's script had stopped a directory node while a shard still waited, because the status said `settled` too soon. It passes unchanged.

Having each node mark the shards for which it is complete was rejected on paper. That catches a new disk, and not an old one.

**Cost.** If a directory node is down too, the operator must declare it lost before the lost shards can be read. The status says so.

**Tests.** `a_sign_out_outlives_its_swarm_and_a_directory_disk_…` and `a_lost_shard_does_not_wait_for_a_directory_node_that_is_declared_lost`, in the simulator's staff tests.
