# Which of two processes wins

## The problem

A node's folder was copied, and both copies ran. Each new dial replaced the other's connection, so peers changed from one to the other without knowing it, and up to
479 acknowledged messages were lost. Seats in the log make that safe. They do not say which process should get the traffic, they do nothing for relays, and they tell the operator nothing.

## Options

Only the last was built.

| The winner is | Why not |
|---|---|
| The newest | It is what failed. The older one redials, and is then the newest |
| The first | Peers disagree about who was first, and a machine that lost power holds its place until TCP gives up |
| The one whose packets come from the roster's address | NAT, containers and several interfaces all break it, and a source says nothing of the port |
| The one whose settings give the roster's address | An unedited copy that listens on `0.0.0.0` says the same as the original |
| The one that the directory names | Restarts would need the directory |
| **The one that answers when the roster's address is dialled** | Every peer gets the same answer with no agreement, and the operator changes it as for any move, by admitting a card |

If nothing answers there, the open connection stays, and a lone process is accepted and reported as undiallable. Refusing it would turn a closed port into an outage,
and would strand a fleet that is being renumbered.

## When to ask

Asking before every connection would double the handshakes, of which a start of 2,000 nodes has about 400,000, and a silent address would hold each up for 3 s. So a
connection waits only if it has a rival. That alone misses a copy that gets there first, when the original has no reason to dial: a storage node never dials a relay unasked.
The side that keeps a link warm therefore asks too, in the background, and directory nodes ask everyone, which also finds nodes that cannot be dialled. The 360,000 links that
relays open to storage nodes cost nothing more.

The greeting's random number is not the seat's nonce. They could be one, but the replica would then depend on the transport, and a change of process already reaches it as a link that went down.

## Whose folder

`data/owner` holds the network's salt and the node's key. The salt, because a trial network founded from the same cards has the same signers, so its map verifies.
A folder from release 0.1.0 has no such file, and is judged by its cached map and by which shards it holds. Two such folders swapped within one swarm look alike, and count as two bad disks.
A damaged `owner` is treated as missing, since a node must start on a damaged disk.

The file guards against a whole folder in the wrong place, and gives a clear message. It is not what keeps mail safe: part of a folder can be copied without it, so each log names its network too.

## Limits

A copy that reaches no peer that also knows the original is not named. A virtual machine cloned with its memory has the same number as its original, and is not noticed.
