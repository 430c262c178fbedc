# Corrections, withdrawals and replies

## The problem, and how we knew

In a trial of 0.6.0, a wrong order could not be taken back, and a feed that revised an alert under its ID was refused. A catch-up brings the newest mail first, so a correction often arrives before the words that it corrects.

## What we built

- **A correction is a letter with a line of its own.** So is a withdrawal. Each is unread, urgent, timed, searched, copied and handed to programs as any message is, with no code for any of that.
- **No stored message changes.** A small table lists each message's revisions, and `Tx::line` asks it which version stands. Every view is made from that line, so the text of a superseded message is empty everywhere, even for a script that knows nothing of corrections.
- **Trust is judged when the line is read.** What a thief has withdrawn stands again once the theft is known.
- **The version lies in the letter's data,** with the first message's label. So neither the head's format nor the store's changed.
- **A lost message goes again only if its correction can follow it.**

## Options that lost

We reasoned about these, and built none.

**A hidden letter that rewrites its message in place,** as most messengers do, and as the one letter expected. A hidden letter is kept only beside its subject. So a reader whose copy had expired, disappeared or been deleted would never learn that the order which they had read was wrong.
An urgent correction would also have stayed unseen until the backlog reached its subject.

**Erasing the words on a withdrawal.** News of a theft comes later than the thief's letters, so a seized phone could have erased every order on every reader's device for good. The cost is that withdrawn words stay in the store, which the guide says.

**Finding revisions by `letters_about`.** That finds only letters which are still here, so deleting a correction, or its timer, would have revived the old words. It also opens every reply to the same message, once for each line and each quote.

**A chain, in which each correction names the last.** One that expired or was cancelled would break it. **The stamp's time alone** fails when a clock goes back. The version is the later of the clock and the last version plus one, as a timer's date is.

**The first message's label as the correction's own.** Labels take part in the search for repeats. Going from A to B, back to A and to B again would have lost the last correction as a repeat.

**Corrections of any length.** A long text travels in parts, which low-data mode holds back. The old words would then be gone before the new ones had come. A correction fits one head.

**A reply that carries its quote.** The quote would outlive its message's timer and withdrawal, and its sender could forge it. A reply has only the 48 bytes of a name. The cost is that a reader who lacks the message sees no quote.

**A quote that follows corrections.** "Agreed" under NORTH would then stand under SOUTH. A reply names the version that its author saw, and its quote says that this no longer stands.

## What a second tester found

- Moving posts to another group gave a post a new ID, and left its correction naming the old one (N4480).
- A thief's correction did not count, but its line still said what it revised, so a program would have obeyed it (N4481). It is now a plain message.
- Withdrawing an unsent alert only cancelled it, and its feed's next repeat sent it (N4483). The device now notes the withdrawal.
- After a loss, a device sent its message again though only another device could send the withdrawal (N4485). The message now stays behind, and its sender is told.
- A withdrawal that came unsent from a backup did not go when it was asked for again. Now it does.

[Receipts](receipts.md#cpu-time-in-a-store-of-100000-messages) has the CPU times of all of these.
