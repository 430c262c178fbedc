# A loop of drops held up other workers' sends

Status: fixed

**Found by** the tester of the library (a model). With 95,000 texts waiting and 1,000 clients that dropped in a loop, others' sends took over 2 s, and some timed out.

**Cause.** To learn which parts a drop frees, the leader read every head that it left behind, up to 100,000, on the node's thread.

**Fix.** It reads none if the mailbox has no claimed part left. That alone would not do, since one file at the end brings the whole cost back. So a shard also reads at most 10,000 heads a second for drops that leave over 256 behind.

**Cost.** A drop that comes past that pace frees its heads and its quota, but leaves its parts readable by the owner until a later drop or their expiry, as one that leaves over 100,000 heads always did.

**Tests.** `floods::a_loop_of_drops_…` in the member, which read 32,564 rows of the index without the fix, and `regressions/library/drop_loop_slows_others`.
