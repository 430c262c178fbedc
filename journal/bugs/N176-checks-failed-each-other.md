# Two checks at once failed each other

Status: fixed

**Found by** the second tester of the operator's tools (a model). With one member stopped, both exited 6 on a swarm that served.

**Cause.** Checks share a canary mailbox in each shard, and each dropped all before its own canary.

**Fix.** Each leaves the sixteen before its own. That keeps a few kilobytes more in each shard.

**Test.** `checks_that_overlap_do_not_fail_each_other`, in the operator's tests.
