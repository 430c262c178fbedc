# `group add --wait` exited 0 with no invitation saved

Status: fixed

**Found by** the tester of groups (a model). Another admin had added the same person, and gone offline before their invitation left.

**Cause.** A person with a seat that the author had not seen was struck from the addition, and so was not invited.

**Fix.** They are invited to the seat that they have.

**Test.** `standing::an_addition_that_another_admin_had_made_still_invites` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/added_but_never_invited`.
