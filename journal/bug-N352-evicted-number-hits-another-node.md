# N352: `new-history` evicted a node that had only inherited an evicted one's number

Status: open

**Found by** the tester who tried to break the second set of fixes (a model). The fix for N238 brought it.

**How it shows.** A node that joined after a backup is evicted as `n15`. After a restore the next newcomer is `n15` too. It is backed up, and later
retires. After a restore to that second backup, `new-history` says "Evicting n15 again", and its key and copies are gone for good. It takes two restores.

**Cause.** The folder's `evicted` file holds bare numbers for ever, and a restore gives numbers out again.

**Test.** `regressions/operator/evicted_number_hits_another_node`.
