# N3360: a second loss revives expired mail from a log that had been handed over

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). A hand-over stops once mail that came back has expired. The rest of this entry is from before that.

**Found by** a tester (a model), on real processes. The fix of [N3261](N3261-log-is-not-offered-after-a-second-loss.md) caused it.

**How it shows.** After a loss a sender stores its text again. A member returns late in that text's life, and the leader passes over its copy. The text expires, and the swarm is lost again within a retention of that return. The member offers its log again, and a new device gets the text.

**Cause.** One date, that of the hand-over, stands for the whole log. It is right for what the leader stored then, and too late for what it already had.

**Not fixed.** No fix was built. Three were rejected on paper:

- Dating the mark by its youngest item passes the tester's script, which has one text. It changes nothing for a log with any mail that the leader lacked.
- Not offering again what the leader already had loses that mail, if its sender is gone by the second loss.
- Undoing N3261 loses waiting mail, which is worse.

A fix needs the leader's date for each item, kept beside the log.

**Test.** `open_n3360_…`, in the simulator's schedules, is expected to fail. Its first half is the tester's control.
