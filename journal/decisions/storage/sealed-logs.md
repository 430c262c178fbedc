# The phases of an accepted loss

**Problem.** Survivors set their logs aside to be refilled from a new history's founder. If the founder died first, they had to take those back.
Each guessed when to, by timers and by what it had overheard, and a log that had been taken back needed exceptions so as not to be set aside again.
That made [N990](../../bugs/N990-log-taken-back-is-forgotten.md) and N1212. A former member also took its log back at every reboot, for good, which would have repeated each [hand-over](custody.md).

| option | |
|---|---|
| Survivors whose logs are a prefix of the founder's join the new history as they are | No refill, and no second copy. But a survivor with a sound entry where the founder has a blank would apply another log. Not built |
| A phase in the signed plan, and a new kind of report | A new field in two formats, and the directory must judge two logs for each node. Not built |
| **A set-aside log is reported as the node's copy** while nothing there reaches as far, and is taken back only by the founder's order | No change to the directory or to any format |

The third was chosen. A log is sealed from when it is set aside until a leader with five voters has taken its mail. The file that marks the hand-over is thus also the node's record that the history is open.
A copy no longer gives way to a history that the plan has given up too, and that one rule replaces three exceptions.

`fallback.rs`, of 183 lines, became `sealed.rs`, of about 140, with no timer but the pause after a failed disk. That is less than was hoped for: the rules for a backup of a lone founder, and for histories from a given-up future, are still needed.

**A wrong guess.** At first a sealed log was reported only once the half-filled copy had given up electing, as before. For five seconds after a restart the node then showed the lesser log, and an acceptance could have chosen by it. It is now reported whenever that copy has no leader.
