# After several restarts of its guards, a follower's groups missed their five seconds

Status: fixed

**Found** when other changes moved the simulator's draws, and one seed of an old test failed.

**Cause.** While links keep being cut, a follower's groups wait to see whether the next one lasts. They waited for the later of two times: 3.65 s after the guard's start, and 3.4 s after the cut was noticed.
A guard that is killed says nothing, so the cut was noticed 1.8 s after the guard was back. The groups were asked 5.2 s after that.

**Fix.** If the guard says when it started, the wait counts from then alone.

**Cost.** Where guards restart by turns, groups may be asked on a few more links that then die. The simulator's tests of the budget pass.

**Test.** `a_follower_of_many_groups_hears_within_five_seconds_of_the_last_restart_of_its_guards`, unchanged.
