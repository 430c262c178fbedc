# N3380: a note and position went to a blocked caller whose call had been deleted

Status: fixed

**Found by** a tester of the fixes (a model), on real processes. A worker had left a group, blocked its caller and deleted the call. Before fetching their new team's call, they asked for help with a position. It went to the blocked caller.

**Cause.** [N3300](N3300-deleted-only-call-cannot-be-answered.md)'s fix brought back any deleted call, and gave it the whole answer, though the worker could not see whose it was.

**Fix.** Only an answer without a note or position brings one back, and never a blocked caller's. It must be of the last week, in a group that the worker is still in, unless the answer ends a call for help.

**Cost.** To give such a caller a note, the worker answers twice. The first time, with the note, exits with 2 and says why.

**Tests.** `groups/position_goes_to_a_blocked_deleted_caller`, the tester's script, which was wrong without the fix. N3300's script had required the note to arrive, and now requires that it does not.
