# N2562: a restored device's backup counts a revoked thief's "safe"

Status: fixed

**Found by** the tester of the last fixes (a model), on real processes. A restored device made a backup before it had connected. Restored from that, the board said `safe` where it had said `needs_help`.

**Cause.** N2542's fix carries the dates of those whom the book calls revoked, and that device had no book yet.

**Fix.** A backup carries what is known of everybody who has called or replied, whether or not the book is there.

**Cost.** A few lookups for each of them, for each backup.

**Test.** `regressions/groups/revoked_safe_in_other_backups`.
