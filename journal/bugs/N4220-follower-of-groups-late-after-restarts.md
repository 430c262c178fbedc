# After many restarts of its guards, a follower of 20 groups can miss its five seconds

Status: open

**Found** when other changes moved the simulator's draws. `a_follower_of_many_groups_hears_within_five_seconds_of_the_last_restart_of_its_guards` then failed on one of its twelve seeds. With `SWARMPOST_SEED_SHIFT` at 100, 200 or 300 it passes.

**Cause.** Not found. In the failing run the follower's last dials came after seven to nine in vain, and it then had a new link. How late its mail was has not been measured. It is the only worker with a profile, so no guard has a line.
The first things to look at are the gap before that last dial, and whether the budget put off its groups' subscriptions.

**Test.** That test, which is left as it is, and fails.
