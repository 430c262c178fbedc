# N2321: a device that was linked after a sign-out could fail its first sync

Status: fixed

**Found by** CI, once, at a load average of 160. The fixer of swarms (a model) traced it.

**How it showed.** `sync` said that the device was not the mailbox's owner. The next one worked.

**Cause.** The first guess, a member that judged by an old lock, was wrong: members refuse only with a proof that they are up to date.
A new device asks for its lock and its mail together, and signs the fetch with the address's key. If that refusal came before the lock, the engine kept it as final, though it now had the right key.

**Fix.** The refusal holds only for the record under which it was given.

**Test.** `a_device_that_is_linked_after_a_sign_out_reads_…`, in the simulator's staff tests.
