# N3021: after a drop, a call for help brings no deleted board back on another device

Status: open

**Found by** the tester of clients (a model), on real processes. A lead deleted a call on their phone. Their laptop fetched a later call for help, and ran `drop`. Only the laptop shows it.

**Cause.** A copy brings back nothing that was deleted, since nothing says whether it is news.

**Fix.** None was tried, since it was found too late. The one to try keeps, with a deleted board, the time at which its last reply was saved, and lets a later call for help through.

**Test.** `groups/deleted_board_stays_gone_after_drop`, which is expected to fail.
