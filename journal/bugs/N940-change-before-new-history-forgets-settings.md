# N940: a change between a restore and `new-history` made it forget the retention and the DNS name

Status: fixed

**Found by** the tester of the operator's tools (a model). Reading had found that it also ignored the map that a status had seen.

**How it showed.** A relay was evicted first, as the guide says. The retention stayed the backup's, and mail expired early.

**Cause.** Only the folder's highest map was used, and that had become the restored network's own.

**Fix.** The last map of every line is used, `map-seen` included. Evictions and passes come from that file too.

**Tests.** `a_new_history_puts_back_settings_…`, in the operator's tests, and `regressions/operator/change_before_new_history_forgets_settings`.
