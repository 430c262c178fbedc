# N3021: after a drop, a call for help brings no deleted board back on another device

Status: fixed

**Found by** the tester of clients (a model), on real processes. A lead deleted a call on their phone. Their laptop fetched a later call for help, and ran `drop`. Only the laptop shows it.

**Cause.** A copy brings back nothing that was deleted, since nothing says whether it is news.

**Fix.** Deleting a board leaves a keyed hash of each call for help on it, among the names that the device has seen. A copy brings the board back if it has a call for help that stands, and one that has no such mark. Backups already carry those names, so no format changes.
The first idea was to keep the time at which the last reply was saved. That fails after a loss, and with copies from 0.5.0, which have no such time.

**Cost.** A board that was deleted before the upgrade has no marks. If another device tells of a standing call for help on it again, it comes back once.

**Tests.** `groups/deleted_board_stays_gone_after_drop`, which was wrong without the fix. `roll_calls::a_copy_brings_a_deleted_board_back_only_…` also shows that a call for help which was deleted stays so.
