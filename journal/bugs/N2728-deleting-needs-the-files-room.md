# N2728: a large file could not be deleted to make room

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** With 10 MB free, deleting a file of 20 MB failed, in the web app and by command.

**Cause.** That of [N2727](N2727-timed-file-stops-mail-on-a-tight-disk.md), which has the fix and its cost.

**Test.** `regressions/device/deleting_needs_the_files_room`.

The finder's script for the web app passed once in Chromium after the fix. CI does not run it.
