# N1144: a device that was restored from a list by 0.3.0 swapped two groups' names

Status: fixed

**Found by** the tester of the client (a model).

**How it showed.** Two groups had been `team` and `team-2`. The restored device numbered them by chance, and a post to `team-2` was saved in the other group, in two runs of three.

**Cause.** 0.3.0 never rewrote a group's name on the list, so both groups stood there as `team`. The first guess, that its list had no names, was wrong: the script still failed after N1152's fix.

**Fix.** A restored device takes no name that the list gives two groups and reserves for neither. Those groups are requests, and their names are refused until they are joined. **Cost:** a `group join` for each.

Nor has a list by 0.3.0 any trace of a contact who took a group's name. So no name is taken from a list that reserves none, and a worker of this release who has no name to reserve says so on the list.
**Cost:** a device that is restored before any of its owner's has synced with this release needs `group join` for every group.

**The rest.** The first restored device reserved names of its own. A second one then trusted what 0.3.0 wrote, and gave a group back a name that a contact had taken.
The [account's state](../decisions/groups/account-state.md) now records who chose each name, and nothing is added to the old shelves.

**Test.** On real processes: `groups/restore_of_last_release_swaps_names` and `groups/restore_of_last_release_gives_name_back`, both seen to fail without the fix. `groups/second_restore_of_last_release_gives_name_back` shows the rest.
