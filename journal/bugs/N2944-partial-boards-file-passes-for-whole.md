# N2944: the CSV of a board that was deleted does not say that it is partial

Status: fixed

**Found by** the tester of staff (a model), in the code, and shown later on real processes. A call for help brought the board back. `roll-call board` says that it lacks the others, but `--csv` does not.

**Cause.** The export marks its rows only if the board is `incomplete`.

**Fix.** Each row's remarks say so. The same mistake hid calls for help that the board leaves out as made up, and any gap in a board that has no rows. Such a file now has one row, with only the remark.

**Test.** `groups/partial_boards_file_passes_for_whole`, which was wrong without the fix.
