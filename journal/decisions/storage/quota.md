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
