# N3224: not even a reminder let a worker change their answer to a deleted call

Status: fixed

**Found by** the tester of clients (a model), on real processes. A worker said "safe", deleted the conversation and got a reminder. `need-help` exited with 2.

**Cause.** Since [N2940](N2940-need-misses-a-deleted-call.md)'s fix a deleted call keeps its answer, so its reminders are passed over, and no call was left to answer.

**Fix.** That of [N3300](N3300-deleted-only-call-cannot-be-answered.md).

**Test.** `groups/reminder_no_longer_reopens_a_deleted_call`, the tester's script, which was wrong without the fix.
