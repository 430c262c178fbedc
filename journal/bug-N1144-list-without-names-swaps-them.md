# N1144: a device that was restored from a list by 0.3.0 swapped two groups' names

Status: partly fixed

**Found by** the tester of the client (a model).

**How it showed.** Two groups had been `team` and `team-2`. The restored device numbered them by chance, and a post to `team-2` was saved in the other group, in two runs of three.

**Cause.** 0.3.0 never rewrote a group's name on the list, so both groups stood there as `team`. The first guess, that its list had no names, was wrong: the script still failed after N1152's fix.

**Fix.** A restored device takes no name that the list gives two groups and reserves for neither. Those groups are requests, and their names are refused until they are joined. **Cost:** a `group join` for each.

**Left.** A list by 0.3.0 has no trace of a contact who took a group's name. A device that is restored from it gives that name to the group again.

**Test.** On real processes: `groups/restore_of_last_release_swaps_names`.
