# N2600: readers who left early made a member refuse all others

Status: fixed

**Found by** the fixer of the swarms (a model), in a simulator test for [K21](K21-damaged-everywhere.md).

**How it showed.** A reader kept asking for a mailbox with a damaged entry. After 3 s the sound member said `NoQuorum` at once, and did so for as long as readers of that shard came less than a second apart.

**Cause.** A member gives up when readers have waited 3 s for a proof. Only a reader who stayed for its headcount ended that wait, or a read index. Once it had run out, no reader stayed.

**Fix.** Any headcount that has been answered and applied ends the wait. It costs nothing.

**Test.** `readers_who_leave_before_their_proofs_come_…`, in `swarmpost-replica`.
