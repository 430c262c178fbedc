# Past groups crowded the present one out of a restore

Status: fixed

**Found by** the tester of groups (a model). A worker who had been removed from 250 groups restored, and their one present group was not read.

**Cause.** A listed group takes room until its record is opened, and nothing gave out the room that came free.

**Fix.** Groups that found no room get it as it comes free. The worker is asked to join one only when no unopened group is left.

**Test.** `standing::past_groups_crowd_no_present_one_out_of_a_restore` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/past_groups_crowd_out_restore`.
