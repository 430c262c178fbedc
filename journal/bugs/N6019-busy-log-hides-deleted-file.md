# N6019: a busy log did not notice that its files were deleted

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** With five senders and fsyncs of 0.2 s, a deleted segment went unnoticed for 40 s, and the status said Healthy.

**Cause.** The log took up a doubt about its files only if no write was unsynced at that very instant.

**Fix.** It takes the doubt up at once. Only the check of the base waits, and only while a new base is being put in place.

**Test.** `busy.rs` in `swarmpost-log`, for a segment and for the base. Both failed without the fix.
