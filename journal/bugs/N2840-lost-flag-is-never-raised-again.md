# N2840: after a loss, a name's flag was never raised again

Status: fixed

**Found by** the tester of the last fixes (a model), on real processes.

**How it showed.** A laptop gave "Driver" to somebody else, and the swarm was lost. The laptop put the list back, but not the flag. The phone then wrote to the former driver.

**Cause.** [N2781](N2781-name-moves-before-its-flag.md)'s fix took a flag that had once been raised to stand for good.

**Fix.** A device forgets that of all flags when it finds its list gone or older, and of one name's flags when that name moves again.

**Cost.** One write for each flag, after such a loss.

**Not covered.** A loss of the flag alone, while the list survives. That was [N2900](N2900-absent-flag-is-taken-for-proof.md).

**Test.** `regressions/device/lost_flag_is_never_raised_again`. CI does not run its `--back` form.
