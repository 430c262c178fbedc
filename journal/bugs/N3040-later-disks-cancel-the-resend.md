# N3040: mail that was saved on old disks was not sent again once the later ones were back

Status: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** A network ran on an old backup, or after `start-over`, and saved 6 texts. It then got its later disks back, and `new-history` ran. None of the texts came, though their sender synced.

**Cause.** Their stubs had the old disks' served time. Their epoch was unknown to the later disks, whose first epoch dated the loss, so they counted as long expired.

**Fix.** Once a shard lists a declared restore, mail of an unknown epoch is lost whatever its time. If that time falls among the forgotten epochs, the device goes by its own clock: no epoch is forgotten within 90 days.
Doing so with no restore was rejected on paper. A fire under 0.5.0 also leaves unknown epochs, and all their mail would come back.

**Cost.** It does come back if such a network is later restored, as does mail that had expired on the old disks ([N2103](N2103-restore-revives-expired-mail.md)). The resend needs `new-history`. Among forgotten epochs, it leaves out notices and hand-overs, and a device whose clock has leapt 90 days ahead.

**Tests.** `mail_that_was_saved_on_an_old_backup_…` in the simulator, which failed without the fix, and `new_mail_is_not_taken_for_forgotten_…`.
