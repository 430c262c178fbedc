# N6107: after a brief forced raise, a retention that did not fit was taken without a word

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `--retention 300d --yes` and a return to 14 days, 250 days were taken where 140 fit.

**Cause.** The check of room was skipped if so long a retention had ended within a day, however briefly it had been in force.

**Fix.** It is skipped only if the stored mail really went back that far when that retention ended.

**Cost.** None.

**Test.** `retention::tests::a_brief_raise_does_not_show_that_the_disks_have_held_that_much`, and `trials/operator/retention_without_room_passes`.
