# N621: after `repair`, a group's name led to another group

Status: fixed

**Found by** the tester of groups (a model), by zeroing pages of `mail.db`.

**How it showed.** A worker had `clinic` and `clinic-2`, and lost the page of names. A post to `clinic-2` was then saved in the other group.

**Cause.** The groups were named anew, as strangers' are. The worker's list had the right names, but a device takes only those that differ from its stored copy, which had survived.

**Fix.** A repair gives each such group the name that the stored list has. One that is not there, and has a namesake, gets four digits of its key in front, so that no old name leads to it.
A first version did that without a namesake too, and the sweep of damaged stores then missed its groups' names.

**Tests.** `mending::a_name_that_is_lost_goes_back_to_its_own_group`, and `regressions/groups/repair_swaps_names`.
