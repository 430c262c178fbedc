# Rows, IDs and the order of display

## The problem
Three things lived inside something that could be thrown away.

| what | lived in | so |
|---|---|---|
| the rows set aside for a backlog | the pages held ahead | a second process that read into a page, or a swarm's loss, discarded them, and shown messages were moved to the end |
| what an ID stands for | the sent message's row | after `delete`, a correction was `saved` and never arrived, and one's own post came back as new |
| a message's place on the screen | its row | a backlog stood under a post written offline, and conversations were listed as fetched |

Each had a test that failed before the change. The options below were reasoned, and only the chosen ones were built.

## Rows
| option | why not, or why |
|---|---|
| a row computed from the mailbox and the item's number | People type rows, and these would have twelve digits. A restore uses the numbers again. |
| after a loss, deliver all that was shown and start afresh | If only the last page was lost, the surviving backlog would get rows above its successors. |
| **keep the rows in a table of their own until the cursor passes** | Chosen. A page is then only a cache, and pages may come in any order. |

After a loss the mailbox is read in order, into the rows set aside, until an item is seen to be of the new history: its row is taken, it was shown in another place, or its
sender's device numbered it after a text that was shown. All that was shown is then delivered, and the rest get new rows. A new message from somebody else can still take a row
before a lost one. Only a clock could tell, and a wrong clock would then misorder mail that survived.

An item that was shown is no longer opened again when the cursor passes it, and a page with nothing ahead skips two look-ups for each item. That pays for the order of display:
fifteen catch-ups of 2,500 texts into a store in memory, the last 100 ahead, took 39.76 billion instructions at `cc3b85f` and 40.08 at its parent (cachegrind, test profile).

A wrong guess: that a discarded page always comes with `Diverged`. A process that reads in order has a good cursor, discards the page by reading into it, and nobody is told of the loss.
A test of every cut, told and untold, found that. The rows now remember whether their loss has been told.

Of two different messages under one label, the later could be shown first, and was then deleted. It now stays in the conversation, and programs get only the first.

## The order of display
| option | why not, or why |
|---|---|
| by row | The fault itself. |
| by the sender's stamp | A wrong clock buries a message, or pins it to the bottom. An answer can precede its question. |
| by the page's `age_seconds` | It is given only for the first item, and is up to 22 minutes short, since a shard merges its stamps. |
| move one's own message to when it was saved | An older one that is refused stays above it for good. Moving those too is quadratic in the outbox. |
| **by the stamp, within what the page and the mailbox's order allow** | Chosen. |

A stamp is believed unless it is older than the page's age allows. A message never stands before an earlier one of its mailbox, pushed mail stands at now, and a message
follows anything of the worker's that was saved over 10 s ago and written within the age's error after it. So doubt is settled as 0.2.0 settled everything, by arrival.
What is left: stamps are whole seconds, and an answer by a slow clock can precede its question if it is not first in its page and that page began long before.

The store has its own clock, which takes only the forward steps of the device's. A date that is set back then changes nothing.

Only a file can be overtaken, and only by something written no earlier. That is what tells it from a sender who has gone back to a backup.

A group's steps carry no time, and their encoding has no room that 0.2.0 would pass over. The key's number changes only at a removal. But 0.2.0 ignores what follows a letter, so
a post now names its record there, in one byte until the 128th change. Each event stands between the posts of the records on either side.

## IDs
A chosen ID leaves a sealed hash of the message, and of its parts as they were packed, with its sequence number. The same message then goes again with the same parts and no gap.
The hash can test a guess at a deleted text, so a message with a random ID leaves none.

A message that was saved goes again too, since the device cannot know that the first copy was read. Its head goes first, and the parts only if the swarm lacks them,
so repeating a 25 MiB file costs one onion. The price is that a repeat needs the network, and is `unknown` until it is answered.

## Reasons
- **A held file that is gone.** Its `expires_at` is that of its page's first item, and a swarm that is off does not age, so the device's clock would give up files that are still there. The swarm is asked, with a fetch of no items.
- **A file of a group that one has left** was held, and so waited for good. The clumsy worker found that. It is lost once the swarm refuses it, and taken up again if the worker is added back.
- **Own posts among the expired.** A page gives only a count. The oldest posts that the device has saved and not met are presumed to be in it, and are taken back if they turn up.
  The test then still counted one too many: a founder's invitation to their own other devices. Those notices are now tracked too.
- **`fetch` on a full disk.** With 700 kB free, 29 of 151 messages were printed by each of five runs: the print worked, and the mark did not. The marks now fall back on 8 kB that the lock file took beforehand.
