# Relays and storage nodes are different hosts

## The problem

No node may know both a worker's address and the mailbox. A guard knows the address and a swarm member knows the mailbox, so
the promise fails whenever one node, or one host, is both.

## Options

None but the last was built. The 0.35% is arithmetic: seven members among 2,000 nodes.

| Option | What goes wrong |
|---|---|
| Any node may do anything | The guard is in the destination swarm for 0.35% of sends, and always for the unlucky worker who polls through it |
| The worker avoids guards in the destination swarm | Switching guard for some mailboxes tells the usual guard which swarm those are in |
| Nodes change role over time | A former guard that joins a swarm inherits 14 days of times and sizes to match with what it saw |
| A host relays or stores, for good | A tenth of the hosts hold no mail |

The last makes the promise a property of the roster, which the directory enforces at admission and the lab checks on sampled paths.
It also cuts the number of links: 200 relays can each keep one warm to every node, where 2,000 nodes in a mesh could not.

## How the code keeps to it

- A worker's address stays in the listener. The relay's logic gets a link number, so it has no address to log.
- A guard forwards only to a relay on another host, and a middle only from a relay to a storage node.
- The workers' map holds no storage node's address, and a storage node accepts only admitted nodes.
- Mailbox keys and public keys have no `Display`, and their `Debug` shows nothing.

## What it costs

All traffic crosses a tenth of the hosts twice, so relays are the first to saturate in a small network.
