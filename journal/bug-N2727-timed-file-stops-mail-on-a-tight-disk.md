# N2727: a disappearing file stopped all mail on a nearly full disk

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** With a timed file of 20 MB and 10 MB free, every `sync` exited with 1 once its time was up, and nothing disappeared.

**Cause.** The store shrinks at each commit, by moving its last pages into the gap. They pass through its log, so deleting a file took as much room as the file. Timers run in the transaction that moves mail, so that failed too, each time.

**Fix.** A deletion removes the message and its key at once. Its parts then go in transactions of 1 MiB, before the call returns, or at the next write after a crash (`sweeping.rs`).

**Cost.** One more commit for each MiB that is deleted. Deleting a file that is not the store's last still takes a little over 1 MiB of room.

**Test.** `regressions/device/deleting_needs_the_files_room`.
