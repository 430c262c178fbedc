# The design journal

One file for each decision: the problem, the options that were tried with their numbers, and what failed. Figures here are of their day; [the docs](../docs/performance.md) have today's.

## Catch-up and the worker's link

- [Catch-up: keeping a slow link full](catch-up.md)
- [Newest first](newest-first.md)
- [What a waking worker asks for, and in which order](order-of-reads.md)
- [The first seconds of a link, and its queue](first-seconds.md)
- [Filling a bad link without burying small messages](congestion-control.md)
- [Driving QUIC ourselves, and simulating the real transport](real-transport.md)
- [Telling a dead guard from a bad link](failure-detector.md)
- [One budget for failure, and knocks before dials](knocks-and-budget.md)
- [Retries: who repeats a lost request, and when](retries.md)
- [Followers: noticing a dead hop in five seconds, on 40 kB an hour](followers.md)
- [What TCP hides: uploads without acknowledgments, and back-off after a partition](silent-tcp.md)
- [Sends: what an answer may promise](sends.md)
- [Compression: each message alone](compression.md)
- [Photos: fewer pixels, a better encoder, and a preview](photos.md)

## The device

- [The worker's store](client-store.md)
- [Reshaping the client](client-reshape.md)
- [The store's encryption, with search in mind](store-encryption.md)
- [Rows, IDs and the order of display](rows-and-ids.md)
- [What a home keeps, and what it says of it](a-home-at-rest.md)
- [Repairing a worker's store](repair.md)
- [Disk budgets](disk-budgets.md)
- [Commands within 100 ms, on a store of 100,000 messages](command-speed.md)
- [The envelope: every byte against a 384-byte step](envelope.md)
- [Locations: an allow-list, and more than one recipe for a photo](locations.md)
- [A chat page that other sites cannot reach](chat-page.md)
- [Between the page's box and the outbox](page-unqueued.md)

## Groups

- [A group's one state](groups.md)
- [Changing the key of a group of 20,000](group-keys.md)
- [Records: where a shard keeps them](records.md)
- [A change that waited assumes nothing](intents.md)
- [Checking a post's author](authors.md)
- [What a stranger, or a former admin, can make a device do](strangers.md)

## Relays and privacy

- [The onion format](onion-format.md)
- [Relays and storage nodes are different hosts](roles.md)
- [One duty for each relay host](duties.md)
- [The curious node](curious-node.md)
- [Links, and the node's loop](links.md)
- [Push-back at relays](push-back.md)
- [Guards on several cores](guard-lanes.md)

## Storage and replication

- [The Raft library, and how much of it is used](raft-library.md)
- [The store](store.md)
- [The index: sorted batches, and no trust](index.md)
- [Counting members whose disks may be old](suspects.md)
- [Whose disk it is, and which process speaks](fencing.md)
- [Which of two processes wins](twins.md)
- [Serving after clean reboots](clean-stops.md)
- [Noticing a lost leader, and choosing the next](failover.md)
- [Accepting a loss](histories.md)
- [Restores and histories of maps](restores.md)
- [Cursors: a number and a tag](cursors.md)
- [Expiry: each shard's own clock](expiry.md)
- [The quota: charged when the head is stored](quota.md)
- [New mailboxes: a price that rises, in place of a most](new-mailboxes.md)
- [Push-back at a member](member-backlog.md)
- [Storms](storms.md)
- [A hot swarm on a starved core](starved-members.md)
- [The cost of a send at the members](frames-between-members.md)
- [CPU for each send](cpu-per-send.md)
- [Serving from a cold, cheap disk](cold-disks.md)
- [Full depth on a real swarm](full-depth.md)

## Operating

- [Planning the end state, and pacing only the way there](placement.md)
- [How many shards a new network gets](shard-count.md)
- [Signing the result, and cutting updates from stamps](map-updates.md)
- [Cards' serials, hosts and duties](cards.md)
- [Eviction and retirement](eviction.md)
- [Replacing the operator's key](operator-key.md)
- [One test of health](health.md)
- [Asking the members, afresh](status.md)

## Testing and measuring

- [The baseline, and what changed since](baseline.md)
- [How the lab makes its faults and spans machines](lab.md)
- [A lab that tells the truth](honest-lab.md)
- [The simulator](simulator.md)
- [The clumsy operator](clumsy-operator.md)
- [The clumsy worker](clumsy-worker.md)
- [Checking 0.3.0 from outside](outside-check.md)
- [Taking the whole fleet to real machines](fleet.md)
- [What the code assumes of its libraries and the file system](assumptions.md)
