# N1043: a restore that loses little passes the noted commits

Status: open

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** Each worker had one message after the backup, and a status had seen it. After a restore of everything the status was Healthy, in two runs of two.

**Cause.** A gap in N944's fix. Probably the restart's own entries pass the noted index before any status runs; no term is noted. No fix has been tried.

**Test.** `regressions/operator/restore_after_a_member_was_away`, with `--few`.
