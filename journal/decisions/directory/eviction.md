# Eviction and retirement

## Eviction

At `dcf1e50` a running node could not be shut out. `declare-lost` refused it, `retire` kept it on the roster until its shards had moved, and neither went below the smallest network.

| option | verdict |
|---|---|
| A fourth state, "evicted", on the roster | Every table of peers, and every check of a role, would have to remember it. One that forgot would leave a door open. |
| **Take it off the roster at once** | Chosen. Nodes already refuse a key that is not listed, and members already count a departed voter as a bad disk. |

Plans may then name a node that the roster lacks, which one lookup in founding did not expect. An evicted directory node's key is handed away at once, down to two signers: two of two is as live as two of three with one gone,
and a second seized key is then not yet a majority. An eviction that would leave no majority of signers is refused, since nothing could ever be signed again.

Raft believes its leader, so a seized leader that lies can refuse its own eviction, or commit what it likes. The runbook therefore begins with the firewall.

## Retirement

`retire` counted the hosts on the roster. It now counts those that run, after a roll call, and runs the planner to see whether the mail would fit. Each step checks again, because a replacement can die, or a disk fill, after the command.
A dead node may still be retired in favour of dead ones, since that takes nothing away.

The first version refused `admit` followed at once by `retire`, because the new node needs a second to enrol. A simulator test that does just that found it. Such a refusal now waits up to five seconds for a newcomer.
