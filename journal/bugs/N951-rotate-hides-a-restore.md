# N951: one `pass rotate` ended the alarm for a restore

Status: fixed

**Found by** the tester of the operator's tools (a model), in [N941's fix](N941-rotate-before-new-history.md).

**Cause.** Putting the passes back made the very maps that were lost, and only a fork was remembered.

**Fix.** Every sign of a restore [is remembered](N943-own-disks-after-wrong-ones.md), and `pass rotate` and `replace-key` look for one before they change anything.

**Test.** `regressions/operator/rotate_hides_a_restore`. `a_new_pass_or_key_before_the_new_history_…` also asks for the alarm.
