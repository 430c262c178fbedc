# N6543: after a sign-out whose answer was lost, a carried post is read on the stolen phone

Status: open

**Found by** a tester of the fixes (a model). It is older than those fixes.

**How it showed.** The swarm took a sign-out, and the link ended before the answer, so the command exited with 5. The worker's next post went by courier under the group's old key, and the thief read it.

**Cause,** from reading. Nothing holds a group's posts while the device's own sign-out is under way.

**Fix to try.** Hold posts to groups then, but not letters or answers, which [N6086](N6086-cut-sign-out-stops-a-call-for-help.md) freed. No fix has been tried.

**Test.** `trials/courier/cut_sign_out_gives_the_thief_a_post` is expected to fail.
