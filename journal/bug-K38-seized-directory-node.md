# A seized directory node can stop its own eviction

Status: partly fixed

**Known** from the documents' caveats. It showed in two ways.

- On real processes, a thief with one directory node's key answered `node evict` itself, without leading. The command said "Evicted", and the node stayed on the roster.
- In the simulator, a seized leader replaced the operator's key with its own. The other nodes signed that, and refused the real operator from then on. That is worse than the documents said.

**Cause.** The command believed whichever directory node answered. And only the leader sees who made a request: the others sign whatever it has committed.

**Fix**, for the first. `node evict` asks the directory nodes that stay first, and succeeds only if the signed map no longer has the node. It costs two more downloads of the map.

A seized leader could also just sit on the request. So if a majority of the signers that stay are running, the command now has them hear nothing from that node for a minute (`Request::Shun`), and asks only them.
Evicting an honest leader therefore costs an election. Nodes of 0.3.0 refuse the request, and the command then goes on as before.

**Left.** A thief who acts before the operator can take the lead, since Raft believes its members, and one entry then gives them the network. One who answers the command's first questions falsely can hold it up until their address is blocked.
Having each node sign a new operator's key only if the operator had told it so was tried. The seized leader's entry is committed all the same, and the real operator was still refused. Nothing takes such an entry back.
A fix needs the operator's signature on each request, and each signer to work every version out again for itself. That is another protocol, which 0.3.0's nodes and commands do not speak. The threat model now says that every directory node is trusted.

**Tests.** `breakage::a_seized_directory_node_cannot_call_…`, which failed without the first fix, and `seized::a_directory_leader_that_is_shunned_…` in the simulator for the second. `seized::open_k38_a_seized_directory_leader_…` in the simulator is expected to fail.
