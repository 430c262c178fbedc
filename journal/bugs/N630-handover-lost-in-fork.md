# An admin who had stepped down made none of their lost changes again

Status: fixed

**Found by** the tester of groups (a model). An admin added somebody, appointed an heir and stepped down. After a restore and a fork, none of that was so, and they vouched.

**Cause.** The lost changes were worked out from two lists of members, and the last record no longer opened its list for them.

**Fix.** Such an admin works that list out from the fork's and the lost steps. A step names 200 people, so the rest of a larger change is not made again by them.

**Test.** `vouching::an_admin_who_had_stepped_down_makes_their_lost_changes_again` in the simulator's tests of groups, seen to fail without the fix. On real processes: `groups/handover_lost_in_fork`.
