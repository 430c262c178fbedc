# Receipts

## The problem, and how we knew

In a trial of 0.6.0 an urgent message expired unread, and its sender still saw "saved". The usual cure is a receipt for each message. In a model, an observer of saving times named a correspondent among 60,000 after five prompt receipts, and mostly after twenty delayed ones. So no device may send because mail has arrived.

## What we built

A letter that goes anyway carries runs of the correspondent's sequence numbers. Only "Got it" is a letter of its own. The sender keeps each run with the ID and time of the letter that brought it, and judges that letter's author when a line is read.

| Which letters carry the runs | Bytes added to a backlog of short texts |
|---|---|
| every one, as first planned | 4.1% |
| one after each change, and one a day | **1.3%** |

That is the worst backlog: 360 direct texts of 104,512 bytes, three a day from each of 40 colleagues who all have something to confirm (`tests/costs.rs`). It counts heads alone. Posts and files only lower the share.

| Runs that are told again | Stored messages that were confirmed |
|---|---|
| two | 313 of 353 |
| **four** | 353 of 353 |

That is over eight seeds in which mail is reordered, a ninth of it expires, half of the answers do, and the reader is restored (`tests/receipts.rs`). No message was confirmed that had not been stored.

## CPU time in a store of 100,000 messages

Three runs, in memory, in the tests' optimized profile, on a machine at a load of 50 to 260. Two more runs left out the hooks of receipts and corrections. `cargo test -p swarmpost-mail --lib cpu_time -- --ignored --nocapture` repeats it.

| Work | Now | Without the hooks |
|---|---|---|
| queue a text | 94 to 137 µs | 93 to 180 µs |
| correct; withdraw | 190 to 298 µs; 217 to 346 µs | |
| reply; "Got it" | 360 to 373 µs; 291 to 331 µs | |
| take in a direct letter | 177 to 214 µs | 183 to 198 µs |
| queue, seal and save one | 522 to 556 µs | 496 to 541 µs |
| list 99 plain lines | 3.1 to 4.8 ms | 2.5 to 3.5 ms |
| list 99 that are delivered | 5.4 to 5.8 ms | 2.4 to 2.9 ms |
| list 99 urgent replies to corrected messages | 12 to 15 ms | 5.9 to 8.4 ms |

## Numbers that are used again

A home that goes back to a copy cannot tell that it has, and its reader joins old and new letters into one run. So a run carries the sum of its messages' marks, which are hashes of their IDs, and two bytes of the last mark. The sender counts the run only if its own marks give that sum. A wrong sum agrees by chance once in 2^32 times.

| Design | Bytes added to the worst backlog | False "Delivered" in three tests with a copy |
|---|---|---|
| numbers and the latest time | 1.3% | 3 |
| **with a sum and an end** | **1.7%** | 0 |
| each letter names the one before it (not built) | about 2.0% with 14 bits, by arithmetic | a home would still take a receipt for what its copy wrote later |

The test of random losses still confirms 353 of 353. The CPU times above are from before the sums.

- **A wrong sum does not last.** The sender keeps that receipt, and subtracts it from later ones. Only the messages that it was the first to name stay "Saved", apart from its last.
  The same happens once on a new device that lacks a deleted message, and for mail that was saved before the upgrade.
- **The sender keeps about 17 bytes for each message,** until its conversation is emptied: its number, its second and its mark. Without them, one deleted message would spoil its whole run.
- **A check reads one row for every 32 messages of the run.** We did not time it.

## All the features' costs, on the finished code

These were taken at `77344943`, which has the sums, corrections, replies, voice notes and the languages.

| | 0.6.0 | now |
|---|---|---|
| onions for a `sync`, by `bench/staff-waking`, on two mornings each: nothing has changed | 9, 9 | 9, 9 |
| somebody has joined; and somebody has been revoked | 16, 16; 19, 18 | 9, 9; 11, 11 |
| kB both ways when nothing has changed, with seven texts | 11.52, 11.60 | 11.78, 11.68 |

So the features add no onion to a waking. That `sync` grew by 1.5% at the mean, from all of 0.7.0's changes together, and one of its two pairs by 2.3%. The worst backlog grows from 104,512 bytes to 106,304, or 1.7%.

| CPU time in a store of 100,000 messages, in three runs at a load of about 100 | |
|---|---|
| queue a text | 239 to 264 µs |
| correct; withdraw | 455 to 500 µs; 420 to 506 µs |
| reply; "Got it" | 443 to 517 µs; 318 to 393 µs |
| take in a direct letter | 261 to 301 µs |
| queue, seal and save one | 561 to 614 µs |
| list 99 plain lines; 99 that are delivered | 4.9 to 6.8 ms; 7.1 to 7.6 ms |
| list 99 withdrawals; 99 replies to corrected messages | 6.8 to 10.7 ms; 18 to 22 ms |

Every figure is above [the first ones](#cpu-time-in-a-store-of-100000-messages), and queueing a text has about doubled. The runs were not in turn, so they cannot tell the machine's drift from a real rise.
Voice notes, the languages and the page's own work were not timed on such a store. A voice note is an ordinary file there, and a language reads nothing from it.

## Options that lost

**A list of IDs.** It needs no care about numbers that are used twice. But a letter's size would show how many messages it answers, and 2,000 would not fit a head.

**A hidden letter that waits for the next one.** The one letter had a queue for these riders. Each costs a whole head, where a run takes about 12 bytes. We deleted the queue.

**Confirming a head.** In low-data mode "Delivered" would have stood under a file or a long text that then expired. Only whole letters count, so a held file breaks a run.

**The retention from the map.** A worker's map lacks it. A device takes it from the pages that it reads, so one that gets no mail assumes 14 days.

**Receipts for an admin's post.** We did not build them. A roll call has them, with a board.

## Wrong guesses

- At first every letter carried the runs until one had been saved. A batch that is written offline is sealed before that, so it paid the whole 4%. The letter is now chosen when it is written.
- We expected a run's latest time to guard fully against a home that has gone back to a copy. The old second letter and the new third still make one run, which covers the new second ([N4482](../../bugs/N4482-unsent-message-called-delivered.md)).
  We then thought that closing it needed each letter to name the one before it. A sum in the receipt is enough.
- We meant to confirm the last letter of a run with a wrong sum by its time alone. But a new first letter and an old second make a run with the new time, and a new second letter of the same batch has that time too.
- In five languages "Reply" is the word for answering a roll call. A reply reaches no board, so an order has no such button.
