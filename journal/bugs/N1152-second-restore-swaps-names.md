# N1152: the second device that was restored after the loss of a list swapped names

Status: fixed

**Found by** the tester of the client (a model), who tried to break the fix to N1143.

**How it showed.** On 6 to 8 devices of 40, a post to the worker's own `team` went to a contact's group.

**Cause.** The first restored device put the entries back on the list, without names. The next one then found every group there, and took the list for whole.

**Fix.** What counts is whether the list has the group's name. **Cost:** a group that was still a request before a restore needs `group join`, even once its inviter is a contact.

**Test.** `losses::groups_names_are_refused_until_joined_on_a_device_that_finds_only_the_spare_list` in the simulator's tests of groups. On real processes: `groups/second_restore_swaps_names`.
