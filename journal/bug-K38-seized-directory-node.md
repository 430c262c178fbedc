# A seized directory node can stop its own eviction

Status: partly fixed

**Known** from the documents' caveats. It showed in two ways.

- On real processes, a thief with one directory node's key answered `node evict` itself, without leading. The command said "Evicted", and the node stayed on the roster.
- In the simulator, a seized leader replaced the operator's key with its own. The other nodes signed that, and refused the real operator from then on. That is worse than the documents said.

**Cause.** The command believed whichever directory node answered. And only the leader sees who made a request: the others sign whatever it has committed.

**Fix**, for the first. `node evict` asks the directory nodes that stay first, and succeeds only if the signed map no longer has the node. It costs two more downloads of the map.

**Left.** A seized node can take the lead at will, since Raft believes its members, and one entry then gives it the network. Having the others shun it on the operator's word was considered and not built: it would come after that entry.
A fix needs the operator's signature on each request, and each signer to work every version out again for itself. That is another protocol, which 0.3.0's nodes and commands do not speak. The threat model now says that every directory node is trusted.

**Tests.** `breakage::a_seized_directory_node_cannot_call_…`, which failed without the fix. `seized::open_k38_a_seized_directory_leader_…` in the simulator is expected to fail.
