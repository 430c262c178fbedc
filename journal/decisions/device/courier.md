# Mail by courier

**The problem.** Shutdowns have lasted over a month where these workers are. Their mail expired, and a driver could help only by carrying a worker's key.
A trial against real nodes had shown that onions which are sealed ahead of time are enough for sending, and that two things break them for reading:

- Reading five mailboxes before and after one send named its recipient 10 times in 10, by the replies' sizes.
- After one change to `all-staff`, a read brought its record and no posts. With daily changes no order would ever arrive.

[The protocol](../../../docs/protocol/courier.md) has what was built.

## Choices

The options that lost were weighed on paper, and not built.

| Question | Chosen | What lost, and why |
|---|---|---|
| The new request | An extra on `Fetch` and `GetRecord`. The member's reader, pages and parts are used as they are, and one wrapper seals and pads. | A new `Op`, which would have repeated the rules for locks, records and freshness. |
| Who may read a group | Anybody may ask, and mail and padding are sealed to the key in force. A person's mailbox goes through the same seal, and keeps its proof. | A proof by an earlier key. Members keep no earlier keys. |
| How a driver knows to try another route | A reply that is not the member's last word is short. Answers to writes are padded to 2 KiB for this. | Sending every route costs several times the bytes. Giving the driver the middle's key lets them match a payload at a member. |
| Routes | Sixteen for one payload, of which a first try uses eight. | Three, as on a link. A second driver, a cut and one dead member would spend them. |
| Shares | A fixed ladder, with the busiest group first: 2, 2, 1.5 and 0.5 MiB, four of 256 KiB and sixteen of 64 KiB. | Sixteen equal shares of 256 KiB. Three days of one busy team are over 1 MiB. Shares by the number of groups would show that number. |
| Outgoing files | All parts each time, and the head in a later stage of the same trip. | Remembering saved parts. A swarm gives parts up after a day, so next week's head would always be refused. |
| Order of sends | One onion of heads for each mailbox, from the oldest. | Several. A driver who dropped the first would reorder the texts. |
| Private groups | A post still waits for news that was asked for after it was written, which costs a trip. | Sending at once, which could show a post to somebody who had been revoked before it was written. |
| The map | The driver's device dials again and asks for the whole map. | Keeping signatures and hand-overs with every worker's map, which changes a stored format for all. |
| The carried file | Appended pieces with a checksum each. Resuming is reading it, and damage costs one answer. | One checksum at the end, with the driver's progress kept in their store. |

## What the trial had not shown

Each of the first three was confirmed by taking its fix out, and seeing its test fail.

- **An answer has at most 64 turns,** and the device then asks for the rest before it takes the record. A hundred changes with an order between each would cost a trip. A collected read gets 256.
- **A file that is packed before the last comes back** names an older record than the device has by then, and was ignored. Its slots are now filtered to the difference.
- **The book stayed in doubt for good.** The list's new record raises a doubt, and the book's answer in the same file is older than that doubt. Posts to private groups then never went.
- **A new group took three trips after its invitation:** the record, the shelves, the mail. Since a group's read needs no proof, it now asks for all three at once, and takes one.
- **A device whose clock was a year ahead** would have claimed that its mail was complete until then. A member's time now counts before the last sync's.
- Refusing to pack on a revoked device looked tidy, but a worker who had been revoked by mistake could then never have heard of their reinstatement.
- A second trip into the same folder replaced the first trip's file, whose mail may have expired by then. It is now moved aside.

The simulator's check of each worker's budget took a driver's first burst of other people's onions for waste. It now counts the packed files as first tries.

## Figures

All are from the simulator, with the real transport.

| Run | Bytes need | Took | Ratio | Bytes on the link, over the files' |
|---|---|---|---|---|
| 50 default files, `geo` | 6,724 s | 7,120 s | 1.06 | 1.07 |
| 50 default files, 5 and 20 Mbit/s, 120 ms | 176 s | 188 s | 1.07 | 1.05 |
| 2 files of 2 MiB and a scan of 400 kB, `geo`, cut every 30 s | about 80 s | 317 s | 4 | |

A cut loses the reply that was coming, since a route works once and the reply cannot be asked for from its middle. That is the weak spot. Smaller reads would mend it, but a read cannot start where another ends unless both know the mail's sizes.
Fifty default files are 420 MB, which is two hours on `geo`. That is the price of sizes that show nothing.

`curious`, with 100 workers of whom half had 100 messages waiting: the driver was right for 56 by sizes and 56 by times, where shuffled labels reach 70. The device was right for all 100. Cold disks were not tried, and would show more in the times.

## An outage while the driver carries

A minute without quorum spent all eight routes, and so cost a trip. The driver cannot tell a swarm that is down from a route that another driver has spent, or from a map that is too old: all are short frames that it cannot open.

- **Longer waits** would hold every later stage, and make each old file wait many minutes for nothing. They would still end before a long outage does.
- **Chosen: a reserve.** An onion has sixteen routes, a try stops after eight, and the carried file notes that. Carrying again takes four more, twice, whenever the driver chooses. A packed file grows by about 1.1 kB for each onion, and packing seals twice as many headers. Spare routes never cross the link.

## What the driver's guards learn

The aim was that no relay learns more than it does from any worker. **That does not hold, and cannot with this design.** A guard sees one route for each onion, reads of 2,048 bytes, a request for the whole map, and replies of a few fixed sizes that come to megabytes for each file.
The first three could be disguised. The last is what hides the mail from the driver, and gives a courier away by itself. For every worker's reads to look the same, each sync would need 2 MiB or more, which is half a minute on `geo`. So none was changed.

The read guard learns that this address carries, how many files, and the sizes that were chosen. The send guard learns the number and padded sizes of the sends, but not which file each is from, since they are shuffled. Both see what the driver sees and less. Neither learns a name, a mailbox or a swarm.
A middle sees a reply's size. The largest shares go to the worker's own mailbox and the busiest group alike, so a smaller one is a group's, a record's or a dummy's.

## Not built

- A closed web app that sends its queued mail by the same means.
- Urgent mail ahead of a backlog that does not fit its share. It comes in its turn, on the next trip.
- Carrying the probes that prove a loss, groups' notices, or copies between devices.
