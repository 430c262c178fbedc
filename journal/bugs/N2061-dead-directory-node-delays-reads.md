# N2061: after a loss, one dead directory node held reads up for 10 s

Status: fixed

**Found by** CI, and traced by its reader (a model).

**How it showed.** `backups_of_different_ages` served only 3 to 5 of 6 readers within 5 s, in five runs of eight. 0.5.0 passed all eight. The script had passed once at a load average of 405.

**Cause.** The fix of N1803 waited 10 s for every directory node, though a majority had answered.

**Fix.** The others get 1 s after the majority. The script then passed ten runs of ten.

**Cost.** A lock can be missed if its swarm and mirrors lost it, one of the majority also has a new disk, and the only other holder is over 1 s late. That allowance was 10 s. It was [a bug](N2320-late-directory-node-undoes-sign-out.md), and after `accept-loss` no timer now ends the wait.

**Tests.** `regressions/operator/backups_of_different_ages`, unchanged.
