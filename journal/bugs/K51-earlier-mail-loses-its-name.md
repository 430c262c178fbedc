# K51: mail from before a sign-out or a revocation lost its name

Status: fixed

**Ended in 0.7.0** as far as it can be. Mail that may have gone again after a loss is `unchecked`, and no longer said to be from after the revocation. It never gets the name. The rest of this entry is from before that.

**Problem.** A reader judged a letter by when it was fetched. So a worker who came back after a colleague had left saw all that colleague's mail as a stranger's, and so did one who scrolled back.
An [outside check](../checks/staff-check.md) found it. [Claims](../decisions/groups/signing-out.md#what-was-saved-before-a-move) mended only direct mail from a device that stayed.

Nothing that the sender signs can help, since the thief has the same key. A third party must say which came first.

| Option | Outcome |
|---|---|
| The letter's own time | A thief backdates it |
| A page's age, by the shard's calendar | Stamps merge to 20 minutes, so either that much honest mail loses its name or that much of a thief's gains it. It needs the reader's clock too |
| A post's place before its author's removal | No clock. But a private group removes them days later, and direct mail has no such event |
| Each shard's log index at the revocation | Exact, and about 16 kB for each revocation at 4,096 shards |
| Asking for the time of a doubted letter | No bytes on an ordinary day. But it tells the swarm which letters are that sender's, and fails once they have expired |
| **The leaders' times, for each head and for the lock** | Chosen. The rest were reasoned about, and not built |

## How

- **A head's time is in its tag:** 44 bits of milliseconds and 20 random ones. So no log, index or snapshot changes. Two histories now share a tag only with the same number, the same millisecond and a chance of one in a million.
  An earlier release's tag is noise. It is told from a time by the calendar, which then stands in; one in 14,000 falls within the 15 days allowed, and is believed.
- **A page carries the times as steps,** at about three bytes for each item.
- **The lock's times are in its record,** so mirrors keep them. They cover earlier terms: without that, a second sign-out gave the name to all that the first thief had written.
- **A reader fetches the lock** of somebody who has moved or been revoked, if it has mail from them. Putting the times in the book would have saved that request, but written each entry twice, and left out people with no organisation.
- **A lock that is put back must not get a later time.** Its maker signs the onion for the first 30 s, and only then does the leader's clock count. Later offers count from their maker's clock. After a restore any time between the backup and the restore is right, so that may be rough.
- **A move on a revoked mailbox counts from the revocation.** Otherwise reinstating a person whose device was seized would bless the thief's mail.
- **Wrong clocks.** No device's counts in the usual case. The directory already knew each node's error, and now tells a node that is over 250 ms from the median.

## Costs

Median kilobytes down in `homecoming.toml`, rehearsed with `--calm`:

| class | workers | before | after | |
|---|---|---|---|---|
| `three-days-geo` | 4 | 31,623 | 31,662 | +0.12% |
| `half-day-edge` | 24 | 4,733 | 4,761 | +0.6% |
| `overnight` | 24 | 72.6 | 72.6 | within the padding |

A storage node's disk now shows each head's time to the millisecond, where its log showed it to 30 s. That helps somebody who has both the disk and a recording of a worker's link. A running node always saw it.
Coarser times would bring the wrong answer back for as long as their step.

## Left

- Mail that a storage node hands over keeps its date since [N2744](N2744-handed-over-post-of-a-leaver.md): `lost_mail_that_is_handed_over_…` failed without that. Mail that its sender stores again after the revocation still counts as later (`open_k51_…`). Its sender has only the stub to show, which says where a log stood and nothing of the message. A thief could put any stub of theirs on new words. A fix needs a receipt for each head's content that outlives its swarm, and that a reader can check. That was not built.
- A node's clock that jumps is believed until its next report is answered, which is 5 s while the directory runs.
- A ruling that waits over 30 s for a link goes by the registrar's clock, though never later than its arrival.
- Between reading the book and reading the lock, a device cannot know which side a message is on. It used to say `revoked`, or `signed_out`, and now says `unchecked`. Keeping the name meanwhile would lend it to a thief for as long as the lock's swarm is down.
- Notices still go by claims, so a lost device's invitation is a request.

**Tried for mail that is stored again.** A reader whose mailbox has had a loss believed a letter's own time, if that was the earlier. The case of `open_k51_…` then came right.
But a revoked device with its clock set back an hour got new words shown under the name too. That is worse, so it was undone.
With no receipts, no rule can do better. Once the swarm is gone, only the sender's device shows that the letter was ever saved, and a thief has that device.

**Tests.** `swarmpost-sim/tests/staff/earlier.rs`, and `regressions/groups/earlier_mail_loses_its_name.py`.
