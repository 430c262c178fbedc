# N5091: a restored device corrects a message that was withdrawn after its backup

Status: fixed, once the withdrawing device has fetched again

**Found by** a tester (a model), in [a new worker's trial](../checks/a-new-worker.md).

**How it shows.** A worker with one device makes a backup, withdraws a message, and later restores from that backup. The device shows the message as standing, and takes a correction of it. The reader goes on seeing it as withdrawn, and the sender is not told.

**Cause.** The withdrawal is only in the reader's mailbox, which its author cannot read. A worker with one device writes no copies. With a linked device, the restored one reads the withdrawal's copy and refuses the correction.

**Ways out,** all weighed on paper.

| way | what became of it |
|---|---|
| A later correction beats a withdrawal, always or when a restored device marks it so | A restored feed that plays its alerts again would bring withdrawn words back for every reader. That is worse than today's fault |
| A restored device refuses to correct what came from a backup | It takes away what [N4580](N4580-restored-device-cannot-revise-deleted.md) gave to feeds, and the message still shows as standing |
| Such a correction goes as a withdrawal and a new message | It cannot work under an `--id`, and it takes the file away |
| The reader's device answers a correction of a withdrawn message | Mail would cause a request, which shows when its reader is online |
| A lone device writes copies too | It costs every worker the empty batches that hide them, and they expire with the retention |
| Withdrawals rest in the worker's list, written on a beat | Taken in 0.8.0, with a fetch in place of the beat |

**Fix.** A saved withdrawal is noted in the worker's list, as a keyed hash of its message. A fact is never removed, so the hashes share 128 facts, each of which keeps its latest 16. A device that reads one treats the message as withdrawn.

**Cost.** The list grows by at most 50 kB, and a worker who had none gets one.

**What is left.** The fact is written at the next fetch, since a write beside the letter would show a swarm whom the list's owner writes to. A device that is lost before that fetch takes the news with it, as it does its copies.

**Tests.** `letters::an_only_device_that_is_restored_…`, which was expected to fail until now, and `letters::a_restored_device_learns_of_a_later_withdrawal_…`.
