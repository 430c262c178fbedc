# Sending lost mail again, and hiding where it goes

**Problem.** A restore of every node (K4, N944) or a burnt swarm lost mail that its sender still held, and called saved. Resending it by hand under its ID healed both, once and in order.
Shards now publish epochs and give stubs. This is the device's half: notice, resend, and tell the guard nothing.

## Where lost mail waits

It must pass new mail, keep its own order, and show in `outbox`.

| option | why not |
|---|---|
| `Tx::resend`, at the back of the outbox | New texts pass it. The design's model counted 7,550 out of order in 340,000 without that rule |
| Renumber the new mail behind it | A place names an attempt in flight, so an answer would settle the wrong message |
| A queue of its own | `cancel`, `outbox`, repair and the sender would each need a second path |
| **A negative place, derived from the stub's** | Chosen. Every query that sorts by place is right unchanged, and `place < 0` says "lost" with no new column |

Lost notices go the same way, as the ciphertext that was first sent. Queueing them again as notices would have needed a rule for each kind: is this invitation still meant, is this word stale?
The same bytes, late, are what the reader would have had with no loss. That showed a bug in the merge of groups: a leave acted on in both lines beat the lost addition that had followed it.

## When the map is believed

The first rule was: take the map's epochs on every connection, unless a reply's are later. After a restore the map in hand is of a lost future, so each connection would have called the healed mail lost again.
Now a shard's row counts only when it has changed. A stale map is noticed by an epoch that it lacks, on a page of the worker's own mailbox, and each shard with stubs is then probed once.

That missed a device which only sends: its reply showed an unpublished epoch and no loss, and the other shard's mail stayed lost. Such a reply now causes the probes too, if the member's map is older than the device's.

Every send requires its epoch, and not only those with earlier mail in the mailbox. That bit would have told the swarm a stranger from a regular writer.
It costs nothing as a rule, since the probe that opens a send already brings the epochs: 2 requests before a reboot, and 2 after.
The proof goes on a probe of a made-up mailbox. On the resend it would have made that longer than its dummy.

## Dummies

| option | why not |
|---|---|
| Really resend the decoys' mail | It revives what has expired since, and a file that is there sends only its head, so files get no cover |
| Store junk in made-up mailboxes | Nine swarms' worth of disk, and it spends the allowance for new mailboxes |
| A sender of their own | Probes, batches, spares and retries would have to be copied exactly, and kept so |
| **Unlisted rows in the outbox, turned into a padded probe as they leave** | Chosen. In the test, the guard sees the same sizes in the same order, both ways |

The trial in `swarmpost-lab curious` burns one swarm of 16 twice. Each of a worker's eight messages has its own size, so the guard recognises every repeat. Right guesses, with 400 messages:

| | every repeat | each worker's first | repeated after both fires |
|---|---|---|---|
| No decoys | 26 of 26 | 19 of 19 | 26 of 26 |
| Drawn afresh at each loss | 26 of 253 | 3 of 50 | 26 of 156 |
| **From the worker's secret** | 26 of 245 | 5 of 50 | 26 of 245 |

The first trial had 80 members, and the burnt swarm held two shards. Their 18 decoys were all the others, so it could not tell chosen decoys from repeating everything.

The lost shard's surviving mail gets dummies too. Otherwise, after a loss of only the last hour, a mailbox whose old mail was not repeated would be the real one.

A proven loss that began with most shards' epochs gets no cover. After an unnoticed restore each shard is proven in turn, and each message would have been repeated about ten times.

## Low-data mode

Holding lost files until the mode ends loses them for whoever never leaves it. A bucket that may go into debt lets 25 MiB go unasked on the first day. So the allowance adds up while a file waits: 1 MiB a day.
The engine asked "is all settled?" at time 0, when nothing had added up, so `sync` ended before the file left. It now asks at the time of its last work.

## What healing broke

- **A sync ended before its map came.** A guard holds a large update back until the first mail has gone. A sync whose first page names a newer map now waits for it, for 20 s at most.
- **One loss was told twice,** by the reader's cursor and by the mark that the sender's proof drew. Different signs within one catch-up now count once.
  A proof that comes after the reader has caught up is still a second warning.
- **A proof undid a `group vouch`.** `new-history` begins two epochs, and a stub from before the restore looked like a loss in the second. 2 of 150 stories of groups failed. A declared loss now changes the stubs' key.

## Lost mail is not unsent mail

Sharing the outbox gave lost mail to all code that read "in the outbox" as "never sent". A tester found three faults, and reading each use of the outbox found four more.

| fault | fix |
|---|---|
| **`group move-posts` sent a group's old, saved posts to another group** | It takes `Outbox::never_saved_for`. Testing `place < 0` would have missed a repeat under `--id` |
| A member who was added again was asked about their saved posts, and `group cancel` gave those up | The same |
| Lost mail counted toward the outbox's 100,000, so it could shut out new mail | It is left out |
| A repair gave lost mail the places of new mail, so lost files escaped the allowance, and notices passed texts | The places follow from the stubs again |
| A queued repeat of a lost text kept its late place: 2, 3, 4, 1 | It moves up. A file's stays, since the worker asked for it and it has no order to keep |
| A lost long text waited as a file does: 1, 3, 4, 2 | It is hurried, like a long text before urgent mail |
| A lost long text gave way to a new urgent one, which waited for it. Neither ever went | The same |

Making later texts wait, and no more, would have held them for days in low-data mode. So a long text also skips the allowance, and gives way to no file.
That costs low-data workers its bytes and its cover at once. Its dummy is hurried too, or the guard could tell them apart by their order.

`status`, `sync` and `outbox` still count lost mail as waiting, since no swarm has it. A leave waits for it, and `delete` asks for a `cancel` first, since the device has the only copy.

## The promise of order

0.4.0 promised one order for all that a swarm holds, and that a resend "takes its place in the order when it is stored". Lost mail stayed lost, or was resent by hand, and then followed all that had survived.
Healing does that resend unasked, so no reader gets an order that 0.4.0 forbade. The manual's "may follow a later message that survived" read as a retreat, and now says this.

Giving lost mail its old place cannot be done. Let A be lost, and B be saved later by somebody else, while A's sender is away. B must be visible within five seconds, so a reader's cursor passes it.
A then comes back. Before B, it lies behind a cursor and is skipped. Holding B until every possible sender has returned has no end. So A follows B, or stays lost.

## Not done

- Receipts. Without them every lost file is uploaded again, read or not: 4.3 MB a worker against 0.9 MB, in the model.
- `delete` gives no warning that it ends custody. Without receipts it would warn every time.
- A dummy's answer waits for a quorum and no fsync. No trial has measured whether a guard can time that.
- No test shows the need for `drop_outdated`, which gives up a late attempt of an earlier epoch.
- A reader whose cursor is of a lost history reads the mailbox from its start, and not from the cut.
