# N3242: just after a new card was admitted, `status --wait` asked for that card

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. It exited with 6 at once, and the finding went by itself after about 1.3 s.

**Cause.** A node counts as undiallable until its new address has been tried and that has been reported. `--wait` did not wait for that.

**Fix.** It waits up to 10 s while any node is undiallable. Clearing the mark with the address would have left the report's delay, and hidden a wrong address for a moment.

**Cost.** `--wait` tells of a closed port up to 10 s later.

**Test.** `regressions/operator/status_blames_an_admitted_address`, which failed without the fix.
