# N3200: one send before `new-history` made its sender forget mail that older disks had saved

Status: fixed

**Found by** a tester (a model), on real processes. The fix of N3040 had missed it.

**How it showed.** A network ran on an old backup and saved a text. It got its later disks back, and the sender wrote to that shard again before `new-history`. The first text was shown as saved, and never came.

**Cause.** An acknowledgment says through which index mail has expired, and the device dropped every stub up to there. The first text's index was of another log, and until `new-history` its stub did not count as lost.

**Fix.** Only stubs whose epochs the shard lists are compared by index.

**Cost.** Other stubs stay as long as their messages do. A later restore can send their mail again though it had expired, as in N2103.

**Test.** `a_send_just_before_the_later_disks_are_declared_…` in the simulator, which failed before. The tester's script takes 150 s, and is not kept.
