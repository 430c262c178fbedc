# A message apart from its deliveries

## Problem
One ID and one state served both a message and each sending of it. That made 28 of the journal's bugs (model-labelled), and five were open.

- A repeat of a saved `send --id` turned the message `unknown`, and then `cancelled` or `failed` (N1101).
- A swarm had to guess whether a dropped file's head was a retry or a person's resend. It had three kinds of head, and compared their bytes.
- With no room for the resend, both answers were wrong. "Refused" was said of a file that had been read (N1260), and "saved" of one that stayed lost (N934).

## Options
Only the last was built. The costs are reasoned.

| | a script repeats a saved file | a second device resends a dropped file | what else |
|---|---|---|---|
| Every resend is a new item | uploads it again, and fills the mailbox twice | cannot know that it is a resend | |
| The swarm refuses a head as "dropped" | one head | works, unless the first answer is lost: the device then cannot tell whose copy was dropped | the parts go before the head, so N1262 stays |
| **The sender asks first** | one question and one head | works | one more round trip before a labelled file's parts |

## Choice
A delivery begins under the message's ID, and the swarm stores an ID once. A file that has a label, or is sent again, first asks what the mailbox holds.
The answer comes before any head of this delivery has left, so a head that it names is somebody's earlier one. If that is dropped, the delivery moves to a new item.
The question also finds a member that is up, which a head needs anyway. All of a mailbox's files ask in one request.

The new item keeps 13 bytes of the message's ID. So the label stays taken after the first copy expires, and a reader on 0.4.0 still knows a labelled repeat.
Its last 3 bytes are derived, not random: with random ones, each repeat of a resend would have stored another copy.
The letter holds only the 3 bytes that differ, since the fullest head has about 20 to spare.

A reader's row keeps the message's ID, and notes the item that its parts are under. Any row that lacks parts takes them from any head that repeats it.

## Costs
- A dropped file is uploaded again. The leader used to renew it from its log.
- A long text travels in parts, so its resend undoes a drop too. A test forbade that for another packing, and so kept N934 open. It now expects the text on a newly restored device.

## What stayed
`labels.rs` was to lose most of its lines, and lost none. They recognise the IDs of earlier releases, and IDs that were printed as 32 digits and given back as labels. Both are documented.

## Left to do
- **Expired notices are counted as messages.** A page says only how many items are gone, and a device discounts only its own. The field guide says so, which is no fix.
  A swarm could count notices apart, but would then learn who is being invited. A mailbox for notices would cost each catch-up another request.
  A restored device could skip what its predecessor read, if the account's state held that cursor.
- **K13** needs the number at which a mailbox's history forked. An epoch gives only an index of the shard's log, which a reader never sees.
