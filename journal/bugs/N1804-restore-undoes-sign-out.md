# A restore of every node undoes sign-outs and revocations

Status: fixed as far as it can be

**Known** from the threat model.

**Cause.** The locks, their mirrors and their deposits all go back together.

**Fix.** `network status` copies the directory's [deposits](../../docs/protocol/deposits.md) to the operator's folder. That command and `new-history` [give them back](N2221-second-folder-puts-no-locks-back.md). Devices that know a lock put it back too.

**A thief who was first kept the mailbox,** since of two rescue keys the first stays, and the restored shard had forgotten the real first. The leader now postmarks that key with its time and a MAC.
The folder's deposit, the owner's device or a contact's shows the earlier postmark, and the thief's lock goes.

| option | outcome |
|---|---|
| Hold new locks and drops after every cold start | On paper. [No node can tell that from a power cut](K4-whole-restore-unnoticed.md), so each would stop enrolment and sign-outs until the operator acted. It would not help once they had |
| A deposit always beats a rival | On paper. The thief's lock is deposited too, so the two would take turns |
| Compare the times that moves name | On paper. A thief chooses those |
| Postmarks, which make a thief's rescue key something that can be undone | Chosen |

**Cost.** About 19 bytes for each lock, in its record, in offers and on devices. The folder grows by a few hundred bytes for each change of a lock that a status sees.

**What is left.** A thief reads until a folder or a device that knows the lock connects. If the backup has no lock, the thief can also drop mail in that time.
Until then every node holds the same bytes as after a power cut with no sign-out, in which that key is the owner's and must be served.
One who signs the owner out in that time stays until the owner uses the phrase: [postmarks on moves were undone](N2521-earlier-postmark-undoes-sign-out.md).
Locks that 0.5.0 took have no postmark, and a shard that has since lost every disk cannot check one. The staff book and groups keep a thief's key that they have heard of, until the owner signs out again with the phrase.

**Tests.** `regressions/known/restore_undoes_sign_out`, `a_thief_who_is_first_to_lock_after_a_restore_…` in the simulator, and `only_an_earlier_postmark_…`. `open_n1804_…` shows what is left, and is expected to fail.

**In 0.7.0.** A restore from files now [serves nothing until the operator has spoken](../decisions/directory/a-copy-is-no-witness.md). A sign-out that neither a directory node's own disk nor the operator's folder has is left only on devices.
