# A survivor with a full disk did not take its log back

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). The founder died in the refill, and `accept-loss` went on from a part-filled copy.

**Cause.** Only a stranded copy looked in `set-aside`, and one whose disk has refused a write never calls itself stranded.

**Fix.** The look no longer depends on room. **Cost.** None known.

**Test.** `regressions/operator/full_survivor_keeps_its_log_aside`, which failed without the fix. `a_survivor_with_a_full_disk_takes_its_log_back`, in the simulator, passes without it too.
