# N2321: a device that was linked after a sign-out could fail its first sync

Status: fixed

**Found by** CI, once, at a load average of 160. The fixer of swarms (a model) traced it.

**How it showed.** `sync` said that the device was not the mailbox's owner. The next one worked.

**Cause.** The first guess, a member that judged by an old lock, was wrong: members refuse only with a proof that they are up to date.
A new device asked for its lock and its mail together, and signed the fetch with the address's key. If the lock was late, that was refused, and a sync that then ran out of other work reported the refusal.

**Fix.** A device that was granted a moved key reads nothing until it has the lock.

**What failed.** A first fix forgot the refusal once the lock came. Its test passed without it, and it did nothing if the request for the lock kept failing, so it was undone.

**Test.** `a_device_that_is_linked_after_a_sign_out_…`, in the simulator's staff tests. Without the fix, 2 of its 12 devices are refused. The failed `sync` itself was not reproduced.
