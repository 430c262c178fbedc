# N2542: a restored board counted a revoked thief's "safe"

Status: fixed

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** After `restore --backup`, and until the first sync, the board said `safe` where it had said `needs_help`.

**Cause.** Since N2430's fix, a backup has replies as they came. It has no book, so nobody seemed revoked.

**Fix.** A backup has the dates of revocations, and boards go by them until the book has come.

**Cost.** One more lookup for each person on a board who is not in the book.

**Test.** `groups/restored_board_counts_revoked_safe`.
