# A restore forgot a retirement that nobody had followed

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). A node joined after the backup, and left by `retire --no-wait`. After `new-history` its key was admitted again.

**Cause.** The folder noted the map only when it saw a retirement end.

**Fix.** `retire` and `cancel-retire` note it at once. `new-history` bars a key that was retiring in a kept map, and that the restored roster lacks.
`admit` does not, since a directory that is set up from its keys may need that node's mail.

**Cost.** If another copy of the folder cancelled the retirement, that node needs a new key.

**Test.** `regressions/operator/unwatched_retirement_is_forgotten`, which failed without the fix.
