# A loss that a device sees and cannot prove

[A check from outside](seams-check.md) restored every node from a backup by 0.4.0, with no `new-history`. A member's device found its post lost, and then sent a new one
to somebody whose removal was lost too. That backup has no key for stubs, so the shard refused the proof and stayed in its era. Only a new era held posts.

`known/restore_from_before_upgrade_leaks_posts` leaked in 4 groups of 4 before the fix, and in none after it.

## Options

Only the last was built.

| design | verdict |
|---|---|
| The shard believes any stub from before its first key | Any worker could stop every group in it |
| Derive the first key from something in the old backup | It needs a secret that every member of a swarm had under 0.4.0, and no worker. It mends one cause of a refused proof |
| Count the upgrade as a loss, since no node can tell it from such a restore | Every group on every upgraded network would wait for its admins |
| The member asks the admins to vouch, by a new notice | It needs no operator, so it is the best next step. But it needs a kind of word that names no era, and a limit on how often a member may ask |
| The device holds its own posts until the shard's epochs tell of a loss | Chosen. It affects nobody else, and the existing vouching takes over |

The hold begins in the transaction that finds the lost mail, so no post can pass the proof either. A shard now answers a proof with its epochs,
which show whether it was taken. If not, the posts wait for `network new-history` and then the admins, or for `group join`. Their reason names all three.

## What is left

- The status shows the operator only [a claim](claimed-losses.md).
- If the old backup already has a declared loss, the shard's first epoch tells of that one. The device takes it for the new loss, and does not hold its posts. Keeping the era with each stub would tell them apart.
- A refused proof also ends the hold if the shard lists any earlier loss. A stub that a declared loss covers looks the same after a reboot, and would stop groups for nothing.
- A group that the device first hears of after the loss is not held.
- The simulator's test covers a proof that is taken. Only the script covers one that is refused.
