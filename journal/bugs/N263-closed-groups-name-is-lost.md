# N263: a closed group's name can never be used again

Status: fixed

**Found by** the tester of the worker's commands (a model), by hand.

**How it showed.** After `group leave Convoy --close` and `delete --conversation Convoy`, neither a group nor a contact can be called Convoy.

**Cause.** The closed group keeps its name, the worker chose it, and a group that is over cannot be renamed or forgotten.

**Fix.** A group that the worker is out of, with no change left to make, takes a number when they choose its name again. It costs nothing.

**Test.** `names::the_name_of_a_group_that_is_over_can_be_chosen_again` in the simulator's tests of groups. On real processes: `groups/closed_groups_name_is_lost`.
