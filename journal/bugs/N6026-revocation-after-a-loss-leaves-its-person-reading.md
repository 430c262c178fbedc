# N6026: after a loss, a restored registrar's revocation left its person reading

Status: fixed for a backup that has the enrolment, and partly otherwise

**Found by** the tester of losses (a model).

**How it showed.** A fire took the swarm and the registrar's laptop. Restored from a backup of a minute before, the registrar took all its staff for invited. `staff revoke --wait` exited with 0 and revoked only an invite, and the seized phone read on.

**Cause.** The book was the only copy of the rows. Workers who had enrolled never asked again, and a row with no holder was called revoked at once.

**Fix.** A backup has the rows. A worker whom a whole book no longer lists asks again, and is revoked if their invite has been. A registrar that may have missed an enrolment reports the revocation of an unused invite as not done. See [the decision](../decisions/groups/a-book-that-is-written-back.md).

**Cost.** Backups are version 6, and a registrar's grows by its rows.

**What is left.** Somebody who enrolled after the last backup is unknown until their device connects. Until then their invite can be used a second time, and that device can read its own mailbox. The registrar says that it cannot know for 30 days only.

**Test.** `staff::rebuilt::a_registrar_that_is_restored_from_its_backup_…` and `a_spare_that_has_missed_an_enrolment_…`. Both failed without the fix.
