# Storage and replication

- [Custody: the nodes' half](custody.md)
- [One date: telling lost mail from expired mail](one-date.md)
- [A loss that a device sees and cannot prove](unproved-losses.md)
- [Telling the operator of a loss that nobody can prove](claimed-losses.md)
- [The phases of an accepted loss](sealed-logs.md)
- [The Raft library, and how much of it is used](raft-library.md)
- [The store](store.md)
- [Mail comes first on a shared disk](shared-disks.md)
- [Reads while a member is being filled](reads-during-refills.md)
- [The index: sorted batches, and no trust](index.md)
- [Counting members whose disks may be old](suspects.md)
- [Whose disk it is, and which process speaks](fencing.md)
- [Which of two processes wins](twins.md)
- [Serving after clean reboots](clean-stops.md)
- [Noticing a lost leader, and choosing the next](failover.md)
- [A quiet swarm: leaders spread, and a ring of watchers](quiet-swarms.md)
- [What limits a hot swarm](hot-swarms.md)
- [What a saturated node spends](saturation.md)
- [Accepting a loss](histories.md)
- [Restores and histories of maps](restores.md)
- [Cursors: a number and a tag](cursors.md)
- [Expiry: each shard's own clock](expiry.md)
- [The quota: charged when the head is stored](quota.md)
- [New mailboxes: a price that rises, in place of a most](new-mailboxes.md)
- [Push-back at a member](member-backlog.md)
- [Storms](storms.md)
- [What a waking worker costs its own device](waking.md)
- [A hot swarm on a starved core](starved-members.md)
- [The cost of a send at the members](frames-between-members.md)
- [Proving a fetch without the leader](headcounts.md)
- [One group for everybody](one-large-group.md)
- [CPU for each send](cpu-per-send.md)
- [A storage node's CPU and memory](members-cpu.md)
- [Serving from a cold, cheap disk](cold-disks.md)
- [Full depth on a real swarm](full-depth.md)
