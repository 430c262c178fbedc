# N1042: a status with one member off notes no commits

Status: open

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** Everything was later restored, and the status was Healthy with 60 saved messages gone, in three runs of three.

**Cause.** A gap in N944's fix. By reading, `Fleet::committed` needs every voter to be current. The tester also once read `commits-seen` empty: it and `map-seen` are not written atomically. No fix has been tried.

**Test.** `regressions/operator/restore_after_a_member_was_away`.
