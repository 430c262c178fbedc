# Asking the members, afresh

## The problem

The directory judged a shard by whether a node that it counted as up had last reported leading it. On a local swarm of five, that was wrong both ways.

| Fault | What it said |
|---|---|
| One member killed | `Failing` for about a second, and `accept-loss` offered the dead node's shards. The directory saw the connection close at once; the new leaders looked for news to report only once a second. |
| All five stopped with their sockets open | `Healthy`, and `ok-to-stop` said yes. A silent node counted as up for 11 s. |

The override was worse than a wrong word: each member kept it until its shard was sound, and so it could have applied to a later return of bad disks.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Report more often | It narrows both windows and closes neither. 2,000 nodes already send 400 reports a second. |
| Wait before believing bad news | It does nothing for the stalled swarm. |
| Hold a roll call when the operator asks, and take the members' word that they have given up | One report from every node for each command, and up to 2 s when a node is stalled. Commands that watch use the old reports between roll calls. |

A loss is accepted only for a shard whose absent voters are all declared lost and whose members have said for 3 s that they can elect nobody. The 3 s
are there because they also say so for the moment between the last declaration and the election that it allows.

## What went wrong

- **A warning in the guide stood in for the fix**, and named only the first of the two faults.
- **The map's `config_index` outlived the log that it pointed into.** A copy restored from before a change of members could never campaign after the
  override. Accepting a loss now clears it.
- **A restored log can name voters that have left the roster**, and cannot be declared lost. They count as lost.
- **Retiring two of five directory nodes, with two others dead, handed signing to three of which one ran.** No version could follow. The first fix asked
  whether the new signers were up, and failed on the same 11 s. The leader now wants an offer of signatures from a majority of them within the last second.
