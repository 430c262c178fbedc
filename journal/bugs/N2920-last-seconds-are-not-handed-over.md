# N2920: after a restore, a returning member does not hand over the mail of its last seconds

Status: fixed

**Ended in 0.7.0** by copying out the overwritten entries. See [one date](../decisions/storage/one-date.md). The rest of this entry is from before that.

**Found by** a developer (a model), in the simulator. A tester (a model) had once seen 6 of 8 texts handed over on real processes.

**How it shows.** A text is saved, the power fails, and every node but one member is restored. With 0, 0.05, 0.3 or 1 s between the text and the cut, that member has the text and does not hand it over. With 3 s it does. The sender's resend does not depend on this.

**Cause.** A commit index reaches the disk late. Entries past it look like a deposed leader's, and the new leader overwrites them.

**Tried.** A member that was not current set its log aside unchecked, if a leader from after `new-history` had committed other entries in their place. The first test below then passed.
That was not kept, for lack of time to test it widely: it empties a voter just after a restore, which could cost mail that has only three copies.
Before `new-history`, the member's disk is the same as after a power cut in which the text was never acknowledged. Setting every such log aside would empty members at each power cut under load. Copying out only the overwritten entries was not tried.

**Tests.** Two named `open_n2920_…`, in the simulator's schedules, are expected to fail.
