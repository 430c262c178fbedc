# N2126: after a loss, a board said "silent" and not `incomplete`

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A saved call for help was lost in a declared restore. The caller's `sync` told of the loss, and the board did not.

**Cause.** The count of missed mail had expiries and drops, but not losses.

**Fix.** It has losses too.

**Test.** `a_board_is_incomplete_after_a_loss`, in the simulator's `staff` tests. On real processes: `groups/board_is_whole_after_a_loss`, which fails without the fix.

**Cost, and what is left.** The board stays `incomplete` after the answers have been sent again, since the caller cannot know that all were. So does one from 0.5.0, or from another device, if the loss came before the call.
