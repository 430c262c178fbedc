# A seized directory node can stop its own eviction

Status: partly fixed

**Known** from the documents' caveats. It showed in two ways.

- On real processes, a thief with one directory node's key answered `node evict` itself, without leading. The command said "Evicted", and the node stayed on the roster.
- In the simulator, a seized leader replaced the operator's key with its own. The other nodes signed that, and refused the real operator from then on. That is worse than the documents said.

**Cause.** The command believed whichever directory node answered. And only the leader sees who made a request: the others sign whatever it has committed.

**Fix**, for the first. `node evict` asks the directory nodes that stay first, and succeeds only if the signed map no longer has the node. It costs two more downloads of the map.

A seized leader could also just sit on the request. So if a majority of the signers that stay are running, the command now has them hear nothing from that node for a minute (`Request::Shun`), and asks only them.
Evicting an honest leader therefore costs an election. Nodes of 0.3.0 refuse the request, and the command then goes on as before.

**Tried, and not kept.** Having each node sign a new operator's key only if the operator had told it so. The seized leader's entry was committed all the same, and nothing took it back.

**Fix,** for the second. Each signer compares what it is to sign with the last signed version (`warrant.rs`). It wants the operator's signed fact for a new operator's key, a new or moved directory node,
a setting, a pass or a history. The signers must stay three of the directory's nodes, or two after a signed eviction. Facts in the log count only if the signed operator stands behind them.
Only the new key used to sign a replacement, so the old one now appoints it.

A committed version that fails is never signed, and its operator's key is not answered. The next honest leader commits the last signed version in its place, and goes on as after a restore.

**Cost.** Two kinds of fact, and one more request in `replace-key` and in admitting a directory node. The rule begins at feature level 5. From then on 0.5.0's program can do neither.

**Left.** The leader's own choices have no signature to check: where shards go, who is lost, and the onion keys and relays that workers see. So until it is evicted, a seized leader can still lose or misdirect mail.
Signing storage nodes' admissions would not close that, and was not done. It would take signed reports, and each signer planning for itself.
By reasoning, it can also stop the directory through Raft or with an unreadable entry, or have two maps signed under one number.

**Tests.** `breakage::a_seized_directory_node_cannot_call_…`, which failed without the first fix. In the simulator, `seized::a_directory_leader_that_is_shunned_…`, and `seized::a_seized_directory_leader_that_names_another_operator_…`, which was the open test.
`seat::tests` in `swarmpost-directory` has a leader commit ten forged entries. `seized::open_k38_a_seized_directory_leader_admits_…` is expected to fail.
