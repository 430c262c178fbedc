# N928: `repair` replaced a link to a store whose disk was out

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** Its queued mail then never went. A backup that was copied over a linked store after a crash left the home shut for good, and damage to its log went unnoticed.

**Cause.** N804's fix followed the link in only one place.

**Fix.** Every use of the log follows it. A link that leads nowhere is a missing file, and no damage.

**Tests.** `a_link_whose_disk_is_out_is_not_repaired_away` and `a_linked_stores_log_is_never_laid_over_a_backup`, and `regressions/device/linked_store_*`.
