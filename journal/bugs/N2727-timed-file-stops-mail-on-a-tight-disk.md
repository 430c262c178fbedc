# N2727: a disappearing file stopped all mail on a nearly full disk

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** With a timed file of 20 MB and 10 MB free, every `sync` exited with 1 once its time was up, and nothing disappeared.

**Cause.** The store shrinks at each commit, by moving its last pages into the gap. They pass through its log, so deleting a file took as much room as the file. Timers run in the transaction that moves mail, so that failed too, each time.

**Fix.** A commit that frees over 128 KiB leaves the gaps. Further commits close them before the call returns: one if the disk has the room, or else steps that grow as each makes room for the next (`shrinking.rs`). SQLite's list of free pages is the only state, so after a crash the next write goes on. Timers delete no more messages in one transaction than the disk has room for. A discarded original is zeroed by the shrinking, if there is no room to zero it first.

**A first fix** listed deleted files, and removed their parts in transactions of 1 MiB. It passed the script, but missed the other ways of freeing pages. The room that each took, with a rollback journal as in the web app:

| Freeing | First fix | Now |
|---|---|---|
| A deleted file of 3 MB | 2.0 MB | under 0.5 MB |
| A half-fetched one that is held for lack of room, or lost | 5.7 MB | under 0.5 MB |
| A discarded original | 5.7 MB | under 0.5 MB |
| 250 timed texts at once | 2.2 MB | under 0.5 MB |

**Cost.** One more commit after any that frees over 128 KiB. A deletion still needs some room: a few hundred kB, an estimated 2% of its files, and the size of its texts. So on a nearly full disk a long conversation may have to be deleted in parts. With no room at all nothing can be deleted, timed mail included.

**Tests.** `tests/room.rs` of `swarmpost-mail`, and `regressions/device/deleting_needs_the_files_room`.

The finder's script for the web app passed once in Chromium after the fix. CI does not run it.
