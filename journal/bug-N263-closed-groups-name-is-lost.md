# N263: a closed group's name can never be used again

Status: open

**Found by** the tester of the worker's commands (a model), by hand.

**How it showed.** After `group leave Convoy --close` and `delete --conversation Convoy`, neither a group nor a contact can be called Convoy.

**Cause.** The closed group keeps its name, the worker chose it, and a group that is over cannot be renamed or forgotten.

**What is left.** No fix was tried. A group that is over could step aside when the worker chooses its name again.

**Test.** `regressions/groups/closed_groups_name_is_lost` is expected to fail.
