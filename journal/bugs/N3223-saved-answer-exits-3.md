# N3223: an answer that was saved exited with 3

Status: fixed

**Found by** the tester of clients (a model), on real processes. A worker's answer to a revoked caller was refused, and they deleted that call. Every later answer with `--wait` exited with 3.

**Cause.** [N2940](N2940-need-misses-a-deleted-call.md)'s fix had the command wait for all unsent answers to deleted calls.

**Fix.** It counts only those that it has queued itself.

**Test.** `groups/saved_answer_exits_3`, the tester's script, which was wrong without the fix.
