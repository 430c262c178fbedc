# A loss that a device sees and cannot prove

[A check from outside](../../checks/seams-check.md) restored every node from a backup by 0.4.0, with no `new-history`. A member's device found its post lost, and then sent a new one
to somebody whose removal was lost too. That backup has no key for stubs, so the shard refused the proof and stayed in its era. Only a new era held posts.

`known/restore_from_before_upgrade_leaks_posts` leaked in 4 groups of 4 before the fix, and in none after it.

## Options

The last was built first, and the one before it [later](#asking-the-admins).

| design | verdict |
|---|---|
| The shard believes any stub from before its first key | Any worker could stop every group in it |
| Derive the first key from something in the old backup | It needs a secret that every member of a swarm had under 0.4.0, and no worker. It mends one cause of a refused proof |
| Count the upgrade as a loss, since no node can tell it from such a restore | Every group on every upgraded network would wait for its admins |
| The member asks the admins to vouch, by a new notice | It needs no operator, so it is the best next step. But it needs a kind of word that names no era, and a limit on how often a member may ask |
| The device holds its own posts until the shard's epochs tell of a loss | Chosen. It affects nobody else, and the existing vouching takes over |

The hold begins in the transaction that finds the lost mail, so no post can pass the proof either. A shard now answers a proof with its epochs,
which show whether it was taken. If not, the posts wait for `network new-history` and then the admins, or for `group join`. Their reason names all three.

## Asking the admins

That hold had three ways round it: an old backup with a declared loss, a refused proof where the shard lists any earlier loss, and a group first heard of afterwards. It also needed lost mail of the device's own.
A member who had only *seen* a lost record put it back and posted, though a later removal could have gone too. A reader whose cursor was gone did nothing.

All came from asking the shard's epochs whether a loss is known, which cannot say *which* loss. The group's era can. So each group now notes, whenever its era changes, that a lost record, cursor or stub is explained,
until it has seen that thing whole again. Any other is news, and holds posts in that era. So does an era that comes back.

| how the hold ends with no operator | verdict |
|---|---|
| An admin marks the record | One record would serve all. But with no era to name, a mark from before the restore looks the same |
| The admin's word stands for later requests too | It would cover a second restore, which they had not checked |
| The admin's device answers unasked | It cannot know what their other devices did |
| **Each request has a token, and `group vouch` answers those that have come** | Chosen. An admin is asked again for each latecomer, until the operator runs `new-history` |

Each way has a test: in `undeclared` for a backup with a declared loss and an era that comes back, and in the mail crate's `lost` for the other two, since a simulated shard always has a key.

**Wrong guess.** A record that goes back always means a loss. A disputed one also gives way to the real admin's, and that held posts for nothing.
New seeds also found two devices that were held and asked nobody: they were out when their proof went unanswered, and were added again. Any held group now asks.

## What is left

- A member who saw nothing that was lost cannot know of the loss. Their device is, bit for bit, one in a network that was only rebooted.
- A lost cursor in the worker's own mailbox holds no group. It may be one swarm's accepted loss, after which posts must go with no admin.
- A group that is first heard of afterwards is held only if the device had lost mail that no declared loss could explain.
- The status shows the operator only [a claim](claimed-losses.md). Admins on 0.4.0 answer no request.
- Somebody who was out when the admins answered must ask again once they are back, and waits for any admin who is away.

## Stories that ended with held posts

| seed | cause | mended in |
|---|---|---|
| 910,108 | An admin's stepping down waited for announcements, which waited for their word | the product |
| 910,163 | A loss put back a group's only admin, and their heir had no way to act. See [K35](../../bugs/K35-restore-undoes-removal.md) | the product |
| 920,261 | A leave waited for an announcement that its demoted author could not send, and so asked nobody about | the product |
| 910,388 | The last limit above. Answering outsiders would show them when an admin is online, and would not help one who was the only one to ask | the story, which now allows that wait only while an admin is away |
| 920,309 | A loss took somebody's addition, so they were out until the merge, and were asked about their post, as the protocol says | the story, which now counts them as having been out |
