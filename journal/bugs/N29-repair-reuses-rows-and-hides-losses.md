# N29: `repair` used rows again, and said that nothing was lost

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** After `delete` and a repair, new mail got rows 1 to 5 again. With the page of settings or of used IDs zeroed, it said "Nothing was lost".

**Cause.** The last row lived only in SQLite's own table, which has no checksum and is not salvaged. Only eight tables were counted.

**Fix.** The last row is kept in `tally`. If that is lost, or an earlier release wrote the store, a million rows are skipped. Settings, IDs, notices, groups' logs, reserved names and notes of copies are counted and reported.

**Cost.** A repair of a store that has never been opened by this release cannot say that none of those was lost, and says so.

**Tests.** `a_rebuild_uses_no_row_again_and_owns_up_to_lost_settings_and_ids`, `regressions/device/repair_reuses_rows` and `repair_hides_losses`.

Rows out of order after a repair in mid catch-up have N17's cause.
