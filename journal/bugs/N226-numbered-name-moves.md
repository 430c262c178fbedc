# A group's old numbered name went to another group

Status: fixed

**Found by** the tester of the fixes to groups (a model). `team-2` was renamed, a contact made another "team", and `send team-2` went there.

**Cause.** Former names were checked for the name that a group asked for, and not for the numbered one that it got.

**Fix.** Numbering passes over them.

**Test.** `names::a_groups_old_numbered_name_goes_to_no_other_group` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/numbered_name_leads_elsewhere`.
