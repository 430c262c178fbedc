# A name led to one group on the phone, and to another on the laptop

Status: fixed

**Found by** the tester of groups (a model), on a build without the fix of N420. Two contacts renamed their groups alike while the laptop was off. For 5 of
48 workers, the laptop then gave the name to the other group, and sent there.

**Cause.** If the list was answered before the groups' records, nothing kept its names for their groups, and the first record to come took the name.

**Fix.** That of N420 keeps those names when the device next plans a write to the list, and with it the script found none of 48. They are now kept already as
the list is taken, so that no record can come in between. No test was seen to fail for that last gap.

**Test.** `groups/renamed_groups_swap_between_devices`.
