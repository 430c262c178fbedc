# N74: a rename that is given up still renames another group

Status: open

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** A worker asked to rename their group "Order", and gave that up. A colleague's group "Order" stayed "Order-2".

**Cause.** `rename_group` reserves the name when the change is queued, and the other group steps aside at once. Nothing undoes that. No message goes astray: "Order" then leads nowhere.

**What is left.** No fix was tried. The other group could step aside only when the rename is in force, but the name must be kept from newcomers meanwhile.

**Test.** `regressions/groups/given_up_rename_takes_the_name` is expected to fail.
