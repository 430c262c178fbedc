# N650: a backup from before `replace-key` could not be restored at other addresses

Status: fixed

**Found by** the tester of the operator's tools (a model), who followed the guide.

**How it showed.** `renumber` exited 5, since its list was signed by a key that the nodes did not know. `new-history` and `status` advised `find`, which failed for the same reason. No mail moved.

**Cause.** The earlier keys in the operator's folder were tried only at a directory whose address was known.

**Fix.** The commands that ask nodes directly, which are `find`, `renumber`, and `declare-lost` for a whole directory, try each of the folder's keys, and go on with the one that the newest map names.

**Tests.** `a_backup_from_before_a_new_key_comes_back_at_other_addresses`, and `regressions/operator/restore_elsewhere_before_new_key`. The case of `declare-lost` was found by reading, and has none.
