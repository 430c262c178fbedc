# N620: after `repair`, a post that waited behind a removal reached that person

Status: fixed

**Found by** the tester of groups (a model), by zeroing pages of `mail.db`.

**How it showed.** A removal and a post were queued. One bad block took the group's row and its archive. `repair` named only lost keys, and `sync` sent the post and exited 0. An earlier tester had seen the same, as N434.

**Cause.** The only witness of a lost removal was a flag in the neighbouring row. A group with no row was taken for one with no changes. With only that row lost, the new tracker also did not know of the intents in the archive.

**Fix.** `groups/mending.rs` looks for every trace of a group: its conversation, its mailbox and its queued posts. It notes each that has lost its row, and whether a removal may have gone too. When the record is open again and the worker
proves to be an admin, their posts are held until they remove somebody or cancel. `repair` names the group. A tracker counts the archive's intents at each step.

**Cost.** An admin may be asked about a removal that there never was. If they lost their office meanwhile, only `repair` says that changes may be lost.

**Tests.** `mending::a_post_waits_behind_a_removal_whatever_is_lost_of_it` in the tests of the worker's commands, and `regressions/groups/repair_forgets_removal`.
