# In a storm, saved texts took up to 40 s to reach connected followers

Status: fixed

**Found** by subtracting each text's acknowledgment from its delivery in a storm's history. No node had failed. The lab had passed the run, since it tested the five seconds only for fetches.

**Cause.** A read guard took every newcomer at once. Short of CPU, it answered late, and late answers brought probes, repeats and new dials. Followers' pushes waited among those. Some followers then took their guard for dead, and dialled into the same crowd.

**Fix.** [Appointments](../decisions/relays/appointments.md), which has the figures and the cost.

**Tests.** The checker's rule for followers, in every run of the lab. With 800 wakers, and two read guards on 0.06 of a core, it found 37 of 356 texts late before the fix, by up to 27 s.
`reaching::appointments` in the simulator, `door::tests` in `swarmpost-link`, `appointments` among the tests of links, and `regressions/links/worker_is_told_of_the_line.py`.
With the returning worker's place taken out, a follower who lost its guard waited 47 s in the simulator's crowd.
