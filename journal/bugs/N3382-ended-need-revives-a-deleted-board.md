# N3382: a call for help that had ended brought a deleted board back

Status: fixed

**Found by** a tester of the fixes (a model), on real processes. A caller's phone had deleted a finished call on 0.5.0. After the upgrade, a copy from their laptop brought the board back, though the member was safe. A phone that had been off for longer than mail waits even showed that member as needing help, for good.

**Cause.** [N3021](N3021-deleted-board-stays-gone-after-drop.md)'s fix judged each row of a copy alone. In the form that is written for 0.5.0, a call for help that has ended is a row of its own.

**Fix.** A person's rows are judged together, and are then all taken or none.

**Test.** `groups/ended_need_revives_a_deleted_board`, the tester's script, which was wrong without the fix.
