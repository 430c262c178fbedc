# The quota: charged when the head is stored

## Problem
Parts counted against a mailbox's quota as they came. Two files that together passed it each got half-way, and both failed. Their parts had no head, so
no drop freed them, and the empty mailbox refused even text until they expired. These choices were reasoned, not measured against each other.

## Options
| option | why not, or why |
|---|---|
| A drop also frees parts without a head | It needs the owner, who may be away for days, and breaks uploads that are under way. |
| New mail evicts the oldest such parts | Two uploads evict each other for ever. Parts go only in order, and evicting frees no disk. |
| A second quota for such parts | Enough uploads at once fill any fixed one, and it stays full for the retention. |
| Charge a message when its head is stored, and bound other parts by the day | Chosen. Uploads finish, the first head wins, and the other needs only room. |

The loser has sent its parts for nothing if the mailbox stays full for a day. A part is refused as soon as its own message could not fit, so that happens only in a race.
A flood of parts can now take a quota each day in one mailbox, where it took one each fortnight. The same sender could already do far more by writing to made-up keys.

## Dropped mail
A drop frees the quota, but the log is cut only from its start, so the bytes stay until they expire. On `fleet.toml`'s skew one mailbox gets 40 GB in 14 days, and an owner who drops lets all of it in. No [levelling](../directory/levelling.md) can place that.

| option | why not, or why |
|---|---|
| Rewrite the log without dropped mail | It costs the disk time that mail lacks, and changes every copy's format. |
| Count all mail against twice the quota | A flooder could then shut a mailbox for 14 days, even to orders, and its owner could do nothing. |
| Count dropped mail beyond one quota, against all but short messages | Chosen at first. Files and long texts are 97% of the bytes. But 8 GB from a stranger kept files out for 14 days even on empty disks, which 0.6.0 never did. |
| Forgive mail that was dropped unopened | A swarm cannot know that, and would have to be told who has had unwanted mail. |
| Let the leader forgive a drop in its entry | It changes the log's format, and a disk that fills later could not take the forgiveness back. |
| **The same count, but only while the logs take more than the disk has left** | Chosen. The bound is there for the disk, so it applies only when the disk needs it. |

A ledger keeps what was dropped in lots of a sixteenth of the quota, each until its newest head expires. That counts up to 250 MB too much, and costs most mailboxes one pair of numbers.
A newcomer's snapshot already calls such mail gone, so it counts each such entry as it replays the log. An empty mailbox is put to rest, and forgets what was dropped, only if that is under a thousandth of the quota.
A group that changes its posting key is forgiven its dropped posts with the rest. After a loss two quotas of dropped mail are free, because mail that [goes again](../../bugs/N4034-dropped-mail-fills-quota.md) may be dropped twice.

Half is where 0.6.0's ration began to refuse a fast flood's files, for every mailbox. So a stranger must now do as much to keep one owner from making room, and adding space ends it at once.
The disk is asked only about a mailbox that is past twice its quota, so other mail pays nothing. Each member goes by its own disk, so with unequal disks a page's warning and the leader's answer can differ.

It costs this: on disks with room, one mailbox can again take 40 GB, which [levelling](../directory/levelling.md) cannot spread. That stops when its member's logs equal the room left, which is later on a disk that many nodes share.
At the [advised sizes](../../../docs/operator/sizing.md), a full node with a disk of its own is past half, so the bound holds there as before. Short messages are still bounded only by the [ration](../../bugs/K32-flood-fills-the-disks.md). Mail that was dropped before the upgrade is not counted.
