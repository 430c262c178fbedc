# N74: a rename that is given up still renames another group

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** A worker asked to rename their group "Order", and gave that up. A colleague's group "Order" stayed "Order-2".

**Cause.** `rename_group` reserves the name when the change is queued, and the other group steps aside at once. Nothing undoes that. No message goes astray: "Order" then leads nowhere.

**Fix.** If another group has the name, it steps aside only when the rename is in force. Meanwhile the worker may mean either, so nothing is sent by that name.

**Test.** `names::another_group_keeps_its_name_until_a_rename_to_it_is_in_force` in the simulator's tests of groups. On real processes: `groups/given_up_rename_takes_the_name`.
