# Declaring a directory node lost could fork the directory's log

Status: fixed

**Known** from the documents' caveats, and shown on real processes by the tester of known bugs (a model). One directory node had missed a retirement and one had an old disk. Told that the retired node was lost, they elected a leader, and the good logs were later set aside.

**Cause.** A node with no leader took the operator's word against its own map, however old. It did so too when its map showed that its log lacked newer signers, which forks the log with no retirement at all.

**Fix.** Such a node first holds a roll call, and acts only if most relays and storage nodes hold no newer map. A log that lacks a signer counts nobody as lost, unless the operator accepts the directory's loss.
Having the command refuse a node that the folder's map shows as gone was rejected: after a restore of everything, that node is back on the roster and may need declaring lost.

**Cost.** Up to 2 s for each directory node that is asked. If most of the fleet is down too, it must be started, or named in the same command.

**Tests.** The two `directory_nodes_…` tests in `swarmpost-sim/tests/directory_recovery.rs`.
