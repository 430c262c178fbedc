# N2132: the advised `--id` delivered several files twice

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** `send --file A B --wait` timed out, and called it safe to send again with a printed `--id`. The reader got both files twice.

**Cause.** The advice named the ID of the first message. With several files, `--id ID` gives each the new label `ID/NAME`.

**Fix.** With several files and no `--id`, `send` says that they stay queued, and that `sync` goes on. One file can still be repeated by its own printed ID.

**Cost.** None.

**Tests.** `regressions/device/advised_id_repeats_several_files`.
