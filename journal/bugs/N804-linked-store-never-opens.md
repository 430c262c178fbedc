# N804: a store behind a symbolic link was taken for a replaced one

Status: fixed

**Found by** a tester (a model), who was asked to break N208's fix.

**How it showed.** `mail.db` had been moved and linked to, and an empty log was left in the home. After a crash the home never opened again. Nothing was deleted.

**Cause.** SQLite keeps its log beside the link's target. The stale one was always empty, so every commit was counted as the first of a log.

**Fix.** The log is looked for where SQLite keeps it.

**Tests.** `a_linked_store_opens_after_a_crash_though_an_empty_log_is_left_in_the_home`, and `linked_store_never_opens` in `regressions`.
