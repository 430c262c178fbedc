# N1143: a device that found only the spare list swapped two groups' names

Status: fixed

**Found by** the tester of the client (a model).

**How it showed.** After the loss of the list's swarm, a restored device called a contact's group `team`, and the worker's own `team-2`. A post to `team` was read by that contact, on 5 to 8 devices of 40.

**Cause.** K14's spare had the list's entries, and none of its names.

**Fix.** On a restored device, a group that only the spare has is a request, whoever made it. Its name is refused until the worker joins it, or another device puts the names back. Groups' names are also refused
until the spare has been read, if the list is gone. At first that held even with the list there, so the spare's swarm alone could stop all posts by name; `…_while_only_the_spare_is_unread` shows that. **Cost:** one `group join` for each group after such a loss. The page calls that group's founder no contact, even if they are one.

**Tried first.** Copying the names to the spare. The script passed, but the extra writes made a race likely: when two devices write their names for a renamed group, the group that had the name may end as `team-3`.
`names::a_name_that_the_worker_took_from_a_group_…` then failed at 28 of 30 shifts of its seeds, against 6 of 30 before, so that was undone. In the failure that was traced, the name was refused, and led to no other group.

**Test.** `losses::groups_names_are_refused_until_joined_on_a_device_that_finds_only_the_spare_list` in the simulator's tests of groups; without the fix both names lead to a group. On real processes: `groups/second_restore_swaps_names`.
