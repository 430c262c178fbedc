# N5091: a restored device corrects a message that was withdrawn after its backup

Status: open

**Found by** a tester (a model), in [a new worker's trial](../checks/a-new-worker.md).

**How it shows.** A worker with one device makes a backup, withdraws a message, and later restores from that backup. The device shows the message as standing, and takes a correction of it. The reader goes on seeing it as withdrawn, and the sender is not told.

**Cause.** The withdrawal is only in the reader's mailbox, which its author cannot read. A worker with one device writes no copies. With a linked device, the restored one reads the withdrawal's copy and refuses the correction.

**Ways out,** all weighed on paper.

| way | why it was not taken |
|---|---|
| A later correction beats a withdrawal, always or when a restored device marks it so | A restored feed that plays its alerts again would bring withdrawn words back for every reader. That is worse than today's fault |
| A restored device refuses to correct what came from a backup | It takes away what [N4580](N4580-restored-device-cannot-revise-deleted.md) gave to feeds, and the message still shows as standing |
| Such a correction goes as a withdrawal and a new message | It cannot work under an `--id`, and it takes the file away |
| The reader's device answers a correction of a withdrawn message | Mail would cause a request, which shows when its reader is online |
| A lone device writes copies too | It costs every worker the empty batches that hide them, and they expire with the retention |
| Withdrawals rest in the worker's list, written on a beat | This would mend it. It needs a new kind of fact, a bound on their number, and beats for a lone device, and was too large for this release |

**Tests.** `letters::open_n5091_…` is expected to fail. `letters::a_restored_device_learns_of_a_later_withdrawal_…` covers a linked device.
