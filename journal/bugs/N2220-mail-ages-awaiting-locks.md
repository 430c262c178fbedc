# N2220: mail expired while its mailbox waited for its locks

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it showed.** After a loss, with the other swarm down, every fetch was refused. With a retention of 40 s, all saved mail had expired when reads came back.

**Cause.** The fix of N1802 added a state in which a shard commits but serves no reader. The clock that ages mail did not know it.

**Fix.** The clock stands while locks may be missing.

**Cost.** All mail of that shard stays longer by that wait.

**Tests.** `regressions/operator/mail_ages_while_locks_are_awaited`.
