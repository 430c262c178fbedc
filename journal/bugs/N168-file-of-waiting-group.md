# A file of a group that waits to be joined stopped every `sync`

Status: fixed

**Found by** the tester of clients (a model). After `save` of such a file, each `fetch` and `sync` exited 5.

**Cause.** The download's key was refused, and it waited for a new one, which a group that is set aside never fetches.

**Fix.** The file is given up until the group is joined, and then taken up again, as a removed member's is.

**Test.** `trust::a_file_of_a_group_that_waits_to_be_joined_holds_up_no_sync_and_comes_once_it_is` in the simulator's tests of groups, seen to fail
without the fix. On real processes: `device/save_in_shelved_group_stops_fetch`.
