# N1844: a revocation lost to a fast clock, and was called in force

Status: fixed

**Found by** the tester of staff (a model). A laptop that was an hour fast replaced John. The desk's `staff revoke --wait` then exited with 0, and John read on.

**Cause.** A ruling's serial came from the clock and the local row. The book's higher one merged it away, and "nothing left to send" was taken for "in force".

**Fix.** An order is kept until the book and the lock have both shown it. A revocation that meets a higher ruling first is made again above it. A reinstatement or a replacement that loses is reported, and the command fails.
Those two commands read the book first, so that is rare. A reinstatement's serial no longer has the clock in it, so one that waited on a fast device undoes no later revocation.
A reinstatement on a device that does not know the person's teams says so.

| option | verdict |
|---|---|
| Only read the book before each command | A revocation must queue offline, and must lock the mailbox while the book's swarm is down |
| Make every order again | A reinstatement that waits in an old backup would undo a later revocation |
| **Make only revocations again** | Chosen |

**Cost.** A revocation that waited offline, or in a backup, also beats a reinstatement or a replacement that was made meanwhile. No clock can tell the two cases apart, and `reinstate` undoes it.
With no network, `reinstate` and `replace` take 4 s longer. Two new kinds of row in the store.

**Left.** A replacement that waited on a fast device still opens its new invite after a later revocation. The old address stays revoked.

**Tests.** `in_force::random_orders_on_devices_with_wrong_clocks_…` holds three devices against a model of what each reported. It and `a_reinstatement_that_waited_…` fail if no order is kept. On real processes: `groups/revocation_loses_to_a_fast_clock`.
