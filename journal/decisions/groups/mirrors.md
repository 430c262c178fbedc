# Mirrors: a record that outlives its swarm

**Problem.** A swarm's loss can bring back a record from before a removal, and nothing in that swarm can show it. So posts waited until every admin had vouched: a median of 84 hours in a model of 10,000 groups.
A worker's list had a spare copy, which devices wrote. It had no names, and made three bugs of its own (N1142 to N1144).

## Who copies

| Option | Cost | Verdict |
|---|---|---|
| The admin's device uploads to three mailboxes | Removing an admin of 20,000 goes from 4.3 to 12.9 MB, on the worst link there is. Records that exist stay unmirrored until an admin connects | Not built |
| It uploads only the record's ID to two more | About 100 bytes each. It shows that a removal is missing, but posts still wait for the one admin who has it | Not built |
| The shard's leader copies | Nothing on the link but about 40 bytes in an answer. Three times the room for records | **Chosen** |

## Which shards

Shards move, so "the next two shards" may share the lost swarm: both do for a quarter of the shards in a network of two swarms. Choosing freely by the map fails the other way,
since a shard that has lost everything no longer knows whom it chose. So the 16 candidates are fixed, the choice among them follows the map, and each note names the mirrors of the next.
A stale copy in a former mirror then cannot pass for the newest: one of the mirrors that it names has a later note, or has had a loss.

## When a change counts

Writing to a mirror first would be exact, but a removal could then not be made while the mirrors are down. With two swarms, that is whenever the other one is.
So a removal is in force at once, and only the word "done" waits. Additions and renames do not wait at all: losing one leaks nothing, and its admin makes it again.

## The receipt

The plan was a signature by the leader. Workers do not have storage nodes' keys, so only the swarm could check it, and it could not once that leader had left the roster, which is the very case.
A MAC takes 16 bytes, not 64, in an answer that must fit 1 KiB. Its key is in the note, so it comes back with the record.

## A wrong guess

At first a network of one swarm had no mirrors. That would have been worse than the spare list, which survived the loss of one shard. Such a shard now has one mirror in its own swarm.
It brings records back, and never calls them whole, since the same disks may have taken it back too.

**Tests.** `mirrors::` in the simulator's tests of groups burns swarms with every worker offline, and asks the new swarm for the record.
