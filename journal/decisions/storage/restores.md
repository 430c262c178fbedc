# Restores and histories of maps

## The problem

At `dcf1e50` a new leader waited 11 s for a majority of the fleet, and then signed whatever it had heard. A directory that was restored and started first
therefore signed a second version 12, say, while the fleet held another. Updates are patches on a version *number*, so each side ignored or rejected the other's, for good.
A revocation could be "made" and never arrive. The ledger also held hosts' names and retired keys, which a restore forgot even when it did catch up.

Restoring every node was worse: workers held a later map, perhaps with later directory keys, and rightly refused to go back.

## A restored directory

| option | why it lost |
|---|---|
| Detect the restore from the disk | A backup holds everything that the disk does. A mark in the runtime folder is left behind by a move, or by running a node in two ways. |
| Wait for a majority of the fleet | A revocation that was made while half the fleet was off is held only by the other half. |
| Answer a change only once three nodes have stored it, and wait for all but two | It needs a durable acknowledgment from each node, and still forks from an unanswered version that one node holds. |
| **Wait for every node, unless some directory process has run throughout** | Chosen. |

None of the losers was built: each fails on a schedule that can be written down.

The fact "we are not behind" lives only in the directory's processes, which pass it to each other, so a rolling restart costs nothing. After a cold start the rule is the one
that swarms have after a power cut: every node, or those that are not declared lost, by the operator or by `replace_after`. The price is that a dead node then holds up admissions until
it is declared lost. The simulator showed that price at once, in 1 of its first 200 seeds, twice:

- The first design wanted all the dead named in one command. The simulated operator named them one at a time, and waited for ever. The leader now remembers each.
- An admission was repeated ahead of the declarations. The answer now says what to do, and the status has a line for it.

Three more things were needed.

- **Everything that the operator decides is in the signed roster.** Hosts, departed keys and cards' serials moved there from the ledger. The log is then only a cache of the fleet's
  newest map, and a directory with no disk at all can begin again from it. It also ends the ledger's growth: each entry used to carry the whole ledger, and past 4 MiB none was accepted, silently.
  The roster is sent as patches, and an admission that would take it past 3 MiB is refused in words.
- **Going on without a node skips 10,000 numbers**, and the gap is signed. If that node held a few more versions, it is now behind, and gets the whole map in place of a patch that cannot fit.
- **A claim of a newer map gets five seconds.** Believing reports for ever would let one seized relay stop the directory, and with it its own eviction.

## Everything restored

A history could be a second number beside the version, or the version's high bits. Either must be higher than one that the restore has erased: the same backup may be restored twice,
and a counter then gives the same number twice. So a history is named by its first version, which is the time in microseconds. Every comparison in gossip, links and caches stays one integer, under 2^53 for JSON's sake.
The directory refuses a time that is over an hour from its own, since one history in the far future would block the next.

The directory could do this by itself at each cold start, with no command. But a restored directory has old keys, perhaps ones that were retired because they leaked, and workers must not go back to those on their own word.
So the operator signs the history, and workers learn the operator's key from the map and the invite. That gives a stolen operator's key a new power over workers who have not seen it replaced, like that of old directory keys.

A wrong guess: that a new history was enough for workers to follow unaided. One who had taken a newer invite was shut out, since the restored guards did not know its pass, and after `replace-key` the
operator was shut out too. The operator's folder now keeps its replaced keys and the map of its last revocation, and `new-history` replays the difference.

## Accepting a loss in part

The test that follows the guide through a move failed in 3 of 7 runs, at its last step. A swarm's shards give up a few seconds apart, and `accept-loss` took those that had, said "Accepted", and left half the swarm out.
It now waits for the rest once the first has given up, and exits 6 if any is left.

## Finding each other

A node that lost its map knew only the first directory, and a restored directory only the first fleet. Both are now cured by one call: a node tells a silent peer "I hold version v, at this address", and the peer, if
it is behind, fetches the map and verifies it as ever. Nothing but a signed map is believed from such a stranger: an answer of "retired" would otherwise let anyone stop a node.
