# A name went to another's group on a restored device

Status: fixed

**Found by** the tester of groups (a model). A worker gave a colleague's group's name to a contact, or to a group of their own. After `restore`,
`send` by that name went to the colleague's group.

**Cause.** The worker's list kept the first name that each group had, for good, and knew nothing of names that the worker had used for anything else.

**Fix.** A group's choice is rewritten when its name is taken or its admins rename it. The list also holds a keyed hash of every name that the worker
has used, on shelf 5, which 0.3.0 passes over. A device that reads one gives it to no other group, and a second device on which it was a group's name
refuses it. A restored device refuses groups' names until it has read the list. The cost is one more write of the list after new contacts, and 34
bytes for each name.

**Test.** `names::a_name_that_the_worker_took_from_a_group_does_not_go_back_to_it`,
`names::a_contacts_name_goes_to_no_later_group_on_a_restored_device` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/names_swapped_by_restore`.

**Left.** A name that never reached the list cannot be known: one chosen since the last `sync`, on a device that never ran this release, or by a
worker who had no group. A counter on each choice was the first idea, but two devices may rightly call one group differently, and would have rewritten
each other for good.
