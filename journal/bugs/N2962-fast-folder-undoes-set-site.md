# N2962: a folder with a fast clock undid another's `set-site`

Status: fixed

**Found by** the fixer of the operator's tools (a model), among the [other places](../checks/other-places-operator.md), and shown on real processes. One folder set a site, the directory was restored, and a second folder corrected the site. The first folder's next command put it back.

**Cause.** A fact is dated after all that its folder knows. The restored directory had only the first fact's time, in the roster, so the correction went by its own clock and counted as the earlier.

**Fix.** `set-site` dates its fact after that time too.

**Not chosen.** Having the directory keep the later time. The second folder's later facts would then yield to it after another restore.

**Cost.** None.

**Test.** `regressions/operator/fast_folder_undoes_set_site`, which failed without the fix.
