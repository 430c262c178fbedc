# N655: the status missed a whole restore, though the folder held a later map

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A pass was revoked after the backup. The restored network was Healthy, the pass worked, and mail was gone unsaid. It took only nodes that published new onion keys, or one `declare-lost`.

**Cause.** [K4's fix](K4-whole-restore-unnoticed.md) compared numbers, and a restored network goes on counting. One that has restarted skips 10,000.

**Fix.** The status keeps the last map that it found, and asks of each kept map whether the present one can have come from it. It cannot if it has skipped that number, shuts out less, or is not what its own patch makes of the kept one.
Once a restore has been seen, the kept map is not replaced until a new history has begun.

**Cost.** Each status downloads the map.

**Tests.** `the_status_sees_a_restore_of_everything_though_the_map_has_passed_…`, and `regressions/operator/restore_outruns_the_seen_map`.
