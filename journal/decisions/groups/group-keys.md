# Changing the key of a group of 20,000

## Problem
Removing one member must cost the admin under 20 kB and each reader under 2 kB. A member who has been away for a year, or has only their phrase, must find the key with no admin online,
without showing the swarm who asks. A newcomer must read every unexpired post.

## Options
Only the last row was built here. It is measured by `removing_one_of_20_000_…` in `swarmpost-group`; the others are arithmetic.

| | admin sends | a reader gets |
|---|---|---|
| One message to each member, as in the first release | 20,000 onions | 384 B |
| The new key sealed to each member, in one post | 1.6 MB | 1.6 MB |
| A key tree with both children's keys wrapped (RFC 2627) | 15 levels of 110 B, and 600 B of record: about 2.3 kB | the same, which is over the limit |
| **A key tree whose nodes derive from the child last written** | 1,450 B | 1,435 B in the same run of shelves, and 870 B elsewhere |

In the chosen tree every node's key is a function of the leaves, so an admin keeps no state beyond the record and one secret. MLS was not tried: its members need every commit in order, and its state does not survive a restored backup.

| question | option | why, or why not |
|---|---|---|
| How does a newcomer get older keys? | A hash chain that runs backwards, in constant space | After a restore, two branches would derive the same key, and someone removed in one would hold it from the other |
| | A fixed ring of old keys | A burst of leaves would push out keys that posts still need |
| | **Random keys, each sealing the one before**, dropped when the swarm says that no post needs them | |
| Which slots does a member fetch? | Their own path | It names them |
| | Their block of 1,024 leaves | The last block, or one that has emptied, may hold six members |
| | **A run of blocks with at least 1,024 members** | The admin publishes the runs. Joining then takes 224 to 338 kB |
| How do admins get their secret? | Wrapped for each, in the record | 48 B more for each admin, for every reader at every change |
| | **In place of the key in their own leaf** | Leaves all have one length, so the swarm cannot tell which are admins' |

## What it costs
The record of 20,000 is 4.5 MB, or 223 B a member; I had guessed 200. Removing an admin writes nearly all of it again, since they knew every leaf.

On the link, readers in the removed member's run miss the 2 kB: they get 2,505 B, because a reply of over 1 KiB is padded to 2 KiB, and they send 594 B to fetch with the new read key.
In a group of 20,000 that is about one reader in 20. Sparing records that padding would let an admin who runs a guard mark members by size, and even 128-bit keys would leave the reply above 1 KiB, so the miss stands.
