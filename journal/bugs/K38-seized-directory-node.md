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

**Third fix.** A seized leader could still admit its own guard and storage node, swap onion keys, evict every member, or start a shard again empty. Signers now [check those too](../../docs/protocol/facts.md#what-signers-check).
The operator's signature goes with each admission, retirement and accepted loss, in the same request, so a refused one permits nothing later. Nodes sign their onion keys and configurations, and the leader quotes them in its entry.

| Not chosen | Why |
|---|---|
| Each signer asks the node itself | A node may die between its report and the question. The committed version could then never be signed |
| Each signer plans for itself | They hear different reports. And a move is safe anyway, since members let go only once the new ones have the log |
| Judging only the last entry | A killed node's stored map may be 2 s behind its log, and it would undo versions that were signed. So testimonies are kept for a while, and a leader hears the fleet before it undoes anything |

**Its cost.** A signature on each report, up to 1 MB of testimonies in the directory's snapshot, and one more download of the map in `admit`, `retire` and `accept-loss`.
From feature level 6, 0.5.0's program can run none of those three, and a node of 0.5.0 cannot publish a new onion key.

**Fourth fix.** A seized leader could call running nodes lost, and elections count those as bad disks. It had been thought that nobody can sign a silence. But each signer can sign that it has itself asked a node in vain.
The leader now [collects those words](../../docs/protocol/facts.md#what-signers-check) from most signers first, and quotes them in its entry. So a node that returns meanwhile leaves no version unsigned. It asks 3 s early, so nobody is replaced later than before.

**Its cost.** It needs feature level 7. `declare-lost` takes up to 2 s longer. A node that only the leader cannot hear must be stopped before it can be declared lost. A signer on 0.5.0 gives no such word.
A seized leader can still keep the words from a node's reboot, and use them within the next five versions.

**Fifth fix.** A seized leader could take relays off the workers' map, and so send everybody through those that were left. Signers now let a relay go only once it is retiring, lost or gone, and an onion key only once its node is lost or gone.
Leaders of 0.5.0 already keep to that, so it needs no new feature level, and costs nothing.

**Tried, and not kept.** Eight more checks were put beside that one, each comparing a draft with the last signed map. They ran in the 506 of the simulator's tests that drafted at feature level 6 or above. The kept check never objected.
Each of the others objected to honest leaders, and an objection undoes that version every time it is drafted.

| Against | The check | Tests with an objection | An honest cause, by reading |
|---|---|---|---|
| Hidden members | No living holder leaves the list | 56 | Holders without a vote are left out, and the roster does not say who votes |
| | Three living holders are listed | 56 | The same, as when a new history has one voter |
| | Three are, if three were | 39 | The same |
| Moves | A member gives way only in a version that changes the storage nodes | 20 | Moves are paced, and follow load |
| | No move puts a third member in a site, or a further one | 8 | A site has burnt |
| An invented loss | Each needs `accept-loss` or `new-history` | 15 | A sender has proved one, with a key that only its shard has |
| A hidden loss | A listed loss stays listed | 2 | A second restore from one backup forks a shard's epochs |
| | Epochs only go on | 2 | The same |

Members could sign their voters and epochs, as they do their holders. That needs a new feature level, and was not built. It would stop invention, but not silence: a leader that never publishes a loss, a new member or a new relay gives the signers nothing to refuse.

**Left.** The time, the epochs, the sites, the targets and the swarms' lists are not checked. So a seized leader can hide members and new relays from workers, crowd a shard into one site, and invent or hide a loss.
That stops mail, or leaves it less safe from real faults. The operator's command also cannot check the status that advises `accept-loss`.
By reasoning, it can also stop the directory through Raft or with an unreadable entry, or have two maps signed under one number.

**Tests.** `breakage::a_seized_directory_node_cannot_call_…`, which failed without the first fix. In the simulator, `seized::a_directory_leader_that_is_shunned_…`, and `seized::a_seized_directory_leader_that_names_another_operator_…`, which was the open test.
`seat::tests` in `swarmpost-directory` has a leader commit ten forged entries. `tests::warrants` there has twelve more, and `seized::a_seized_directory_leader_admits_…` was the open test.
`nobody_signs_that_a_running_node_is_lost`, `a_node_is_called_lost_only_on_…` and `seized::a_node_that_only_the_leader_cannot_hear_…` failed without the fourth fix. `no_signer_takes_the_leaders_word_…` has three forgeries for the fifth.
Five `open_k38_…` in `tests::warrants` are expected to fail: they hide members, hide a new relay, move a shard, invent a loss and hide one.
