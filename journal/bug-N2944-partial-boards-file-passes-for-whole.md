# N2944: the CSV of a board that was deleted does not say that it is partial

Status: open

**Found by** the tester of staff (a model), in the code, and shown later on real processes. A call for help brought the board back. `roll-call board` says that it lacks the others, but `--csv` does not.

**Cause.** The export marks its rows only if the board is `incomplete`.

**Fix.** None was tried, since it was shown too late. `export` should mark them if it is `partial` too.

**Test.** `groups/partial_boards_file_passes_for_whole`, which is expected to fail.
