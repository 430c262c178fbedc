# One test of health

## The problem

A node was healthy if it answered. Readiness, the status, `ok-to-stop`, `declare-lost` and replacement each asked that in their own way, and none asked the disk.

| Fault, at `dcf1e50` | What was said |
|---|---|
| fsync hung on two of five | Healthy, "2 to spare", and a third might stop |
| A read-only disk, or EIO | Ready for good. `declare-lost` refused it, as "running" |
| `data` deleted under each member in turn | Content, since writes to deleted files succeed. A rolling restart then lost everything |
| A dead swarm, or every relay dead | No critical alert in 11 minutes |

## Where a failing disk is judged

Only the last of each table was built.

| Option | Verdict |
|---|---|
| A third state, "failing", beside up and silent | Every user of `is_up` (moves, founding, lost nodes, signers, spares) would have to learn it, which is how the five judgments drifted apart |
| The node exits, and so falls silent | A passing error must pass, a restart on a dead disk only loops, and the operator is told no reason |
| Compare each copy's fsynced index with its leader's | Reports are up to 5 s apart, so a busy shard always looks behind, and an idle one never does |
| **A node is up if it reports and its disk works** | One filter, in `Fleet::report`. Replacement, `declare-lost` and `ok-to-stop` needed no change at all |

A disk fails if a copy's write has failed or hung for 5 s, or if the *pulse* has. The pulse is a file that the process fsyncs every 2 s, because an idle
shard writes nothing for 20 minutes. It holds a random number for the run and a count, so it also shows a folder that was deleted, or restored from a backup
taken a moment ago. The node then exits: nothing that it has open is in the folder, and a start already deals with any folder.

Two judgments must not take a failing node for a silent one. The directory doubts its own links when a third of the fleet is silent, and a node that reports
proves those links. And three failing members are proof that a shard refuses mail, where three silent ones may only be cut off from the directory.

**Costs.** One copy that fails takes its whole node out of the count. A disk that takes over 5 s for one fsync is called failing until that returns, which moves no data
unless it lasts for `replace_after`. For up to 7 s after an idle disk hangs, `ok-to-stop` still counts it.

## Who raises the alert

| Option | Verdict |
|---|---|
| Rules over the nodes' own metrics | What failed: the dead report nothing, and a static list of targets knows no swarms |
| The directory's leader serves the status as metrics, and the targets | Prometheus would need a list of directory nodes, kept by hand. It keeps a former leader's targets for good |
| A monitor that sends canaries | The truest test, but it needs a pass, which is not read-only |
| **A monitor with a read-only key, which asks the directory** | Alerts and `network status` share one list of findings. Its targets carry the swarm, so a plain count of ready members takes over when there is no status |

With Prometheus 2.42 and the shipped files, one run each on a busy machine, the alert fired after 45 s for a dead swarm, 60 s for dead relays, and 59 s for a dead swarm
with a dead directory.

A directory with no leader gave no status, though the remedy, `declare-lost`, needs node numbers. Any directory node now holds the roll call itself, from the signed map alone.

## What went wrong

- **`check` sent one canary to each swarm**, on the guess that a swarm's shards fail together. With full disks they did not. It now sends one to each shard.
- **A worn onion key was replaced twice.** The test for wear looked at both keys, so an hour later it erased the worn one. Each key now has its own age.
  The first fix also capped each step of that age at two hours, against a suspended machine's clock (`9d60a93`). That broke two simulator tests that leap by days, and was a
  special case where the running clock is the mechanism.
- **The replay record was refilled tag by tag**: 6.2 s for 30 million, with 17 scattered writes each. From a snapshot of the filters it takes 0.18 s, or 0.59 s just before the
  next snapshot. Writing one stops the node for 57 ms in every million onions. One run, in the dev profile, on a busy machine.
