# N21: a held file's caption was printed before the backlog

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** In low-data mode the newest message came before 400 of 400 earlier texts.

**Cause.** The list of files to announce took in messages that were only shown ahead of the cursor.

**Fix.** They are left out until the cursor passes them.

**Cost.** None.

**Tests.** `a_held_file_is_not_announced_before_its_backlog`, and `regressions/device/preview_before_backlog`.
