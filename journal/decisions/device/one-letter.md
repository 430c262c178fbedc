# One letter, and one way in

## The problem, and how we knew

Of the 79 bugs that 0.6.0's fixes caused, 32 were about a message's state on a device (by their titles, model-labelled).
Three functions stored received mail, each with its own list of features to call. There were no kinds: a new one would have touched 32 files.
The code for letters called people, groups, timers and devices by name in about 100 places.

We began with a test. One conversation of 11 letters comes to a device by every order of the cursor, pages ahead of it, another device and a backup.
That is 46 orders, each on a new device and on one in use. With the seven letters that 0.6.0 could express, **57 of those 92 runs failed**, and keeping a timer's end mended all but two, which were the test's own fault.
N4011 had named one trigger, a head that replaces its stand-in. The test showed a commoner one: a backup or a linked device that only says "read" of a message which is already here, whose timer then began at that moment.
With a hidden letter added, it found [N4180](../../bugs/N4180-deleted-letter-counts-as-missing.md) in 4 more runs.

## What we built

- **`Tx::take` stores every letter.** Each way only decides whether the letter is new, and which row it gets. `take.rs` went from 479 lines to about 210.
- **Features hear through hooks, and letters ask a gate.** A test reads the sources, because a method on `Tx` needs no import, so Rust's modules alone would have caught only a few of the calls.
- **A letter has a kind, and may be about another.** Both travel in one extra, which a plain message lacks, so plain mail costs no byte more on the link. A stored record grows by 3 or 4 bytes.
- **Two letters are joined when they are read,** through a blinded name. Nothing waits and nothing is replayed, so the order of arrival cannot matter.
- **Evidence lies in the record, and one function judges it.** A copy of the record is then a copy of the evidence. That removed the table of each sender's last 16 endorsers, which carried only one key for each letter.
- **A message's end is kept by its ID,** and only moves earlier.

The first new kind was the change of a timer (N4010). Sending and hearing it took the table's row and one file of 40 lines. Showing its state took five more files, for the list, the request, the command and the page.

**Cost.** The product's code grew by about 1,300 lines, where the review expected 900 fewer. About 500 are the two traits and their wiring, and most of the rest is new behaviour.
A timed message costs one more row while its timer runs. We counted these, and timed nothing.

## Options that lost

**Hidden letters in a table of their own.** They would have needed their own outbox, custody, backup and timer, which is how roll calls came to touch 44 files. As rows of `messages` they get all four.
A column for "hidden" would have copied that whole table in the upgrade, on phones with little room. So a small table lists the few rows that are hidden or about another, and a repair rebuilds it from the records.

**The eight flags as one sealed row.** The flags are keyed hashes of a letter's ID. Those of letters that have been deleted, or have yet to come, cannot be listed, so no migration can move them, and old backups go on bringing them.
The row would have stood beside the hashes for good, and every reader would have asked both. A row can also be read by whoever has the device's key, and a hash only by somebody who knows the ID.
The flags of intake are now one enum, `Note`, in one file, over the same hashes.

**Endorsements only in the record.** A thief's timer must be undone after its letter has been erased, so the hashes stay too. They name nobody.

**Roll-call answers in the common outbox.** We read this through, and did not build it. An answer is sent by about 35 lines. The rest of `sending.rs` says which calls an answer spreads to and when it is withheld, and would stay.
In the outbox a call for help would wait for a restored device's list, for a check of the caller's lock, for a sign-out, and behind lost mail to the same person. It would need an exception from each, and receipts another from the count of unsent mail.
Custody of a message also keeps its plain record, where that of a notice keeps only ciphertext, so a deleted answer's position would stay readable. The move is worth making only if something else needs the same exceptions.

**A random delay for "may wait".** Any letter that leaves because another has arrived links the two people, however late. So a letter that may wait leaves only with one that goes anyway.

**For N4010, applying one's own timer to the colleague's messages.** That would delete what its author believed would stay, or keep what they believed would go. Each message keeps the timer that its author saw.
The colleague is told at once instead, and the change is shown as unconfirmed until a letter of theirs bears it. No device acknowledges it, for the reason above.

## Wrong guesses

- The test first showed a stand-in's replacement out of order. Its pages claimed that mail from half a minute before was brand new. With true ages, the order held.
- We meant to keep every hidden letter. A stranger could then have filled the disk with letters that nobody can see or delete, outside the limit on unread mail.
- A hidden letter is read as it arrives, so its timer would have erased a correction before the words that it corrects had been read. It now lasts as long as the letter that it is about.

## Search in the order of display (N1835)

A search went by rows, and a backup that is added to a device in use takes the latest rows. It now walks a new index of the order of display, and loads each segment's candidates when it first meets one of its rows.
Gathering all candidates and sorting them would have made a common word cost as much as a rare one. The cost is one more index entry for each message, and a walk of that index for a rare word. We have not timed it.

## How many files a kind touches

The target was about five. These are product files in the envelope, mail and core crates, without tests.

| Addition | Files | Which |
|---|---|---|
| replies | 5 | its module, the list of modules, the line, an error, a request |
| corrections and withdrawals, two kinds | **22** | 8 for the kinds themselves; 4 to reach backups and repairs; 5 where superseded words must not count, such as search; 5 for what they share with others |

By the commits' lists of files, a change of timer touched 7 in those crates (`aeea37f4`), and receipts 33 (`8327b5a6`). Receipts also added an extra to every letter and deleted a queue.
With the commands, Python and the page, the commits of timers, corrections and receipts touched 12, 32 and 40 product files. The last two got their place on the page in a later commit.

Taking in, sending, custody, timers, copies and the feed needed no line for replies or corrections. The commands took 3 and 7 more files, and Python 3.

Receipts then needed the same edits for backups. So `Feature` gained `carried`, `take_carried` and `mended`, and a feature's state now reaches a backup or a new device with no edit there.
A kind with state of its own would now touch eight files, of which three take one line: the table of kinds, its module, two lists, its table's number, the line, an error and a request. That is still more than five.

Two points of the review stay as they were, for the reasons under "Options that lost". Answers to roll calls do not use the outbox. They leave as a `Job`, by the one queue that the engine's `keeper.rs` keeps for all requests that are not letters. A letter's flags are the typed `Note`, and no row.
The queue of letters that may wait has been deleted, since [receipts](receipts.md) did not need it.
