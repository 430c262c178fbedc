# After `new-history`, a swarm with full disks served no reads

Status: partly fixed

**Found by** a tester (a model), who was asked to break the fix for N1802. That fix caused it.

**How it showed.** None of four readers got saved mail.

**Cause.** The leader waited for room before it logged that the locks were back.

**Fix.** Those entries may use the reserve.

**What is left.** In one run after that, two of four readers got their mail. Serving the rest without the entry would open mailboxes whose locks are missing. Reads still wait if not one byte can be written, or if a lock that the shard has must be replaced.

**Test.** `regressions/known/full_disks_never_settle_locks`, which is expected to fail.
