# N320: a name that a group gave up for a look-alike went to another group

Status: fixed

**Found by** the tester who tried to break the groups' fixes (a model). It came with the fix for [N65](N65-look-alike-names.md).

**How it showed.** The group "All" stepped aside for a contact "AlI", who was later removed. A vendor's new group then got the name, and the next `send All`.

**Cause.** A group that steps aside used to give its name to the worker's own choice, which reserves it for good. A look-alike is typed otherwise, so nothing reserved the group's.

**Fix.** It is kept as that group's former name. It costs one row.

**Test.** `a_name_that_a_group_gave_up_for_a_look_alike_goes_to_no_other_group`. `regressions/groups/look_alike_frees_a_name` was wrong before, and is right.
