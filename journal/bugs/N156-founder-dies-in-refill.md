# N156: shards never went on after their founder died in the refill

Status: fixed

**Found by** the tester of the core under load (a model), independently of N175, which is the same bug.

**How it showed.** After `accept-loss`, the founder died for good before its shards were refilled. The status said to accept the loss, and the command refused.

The entries for N175 and N57 have the cause, the fix and the tests.
