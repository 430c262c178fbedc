# N2524: a restart forgot sign-outs that were put back on full disks

Status: partly fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. It was a gap in the fixes of N2221 and [N2206](bug-N2206-full-disks-never-settle-locks.md).

**How it showed.** Every node was restored, with no `new-history` yet, and three of five disks were full. `network status` put the sign-outs back. The directory then went down and the members restarted, and 8 of 8 signed-out devices read mail.

**Cause.** Members that cannot log deposits kept them only in memory.

**Fix.** They keep them in the runtime folder, beside their watermarks.

**What is left.** A machine that reboots in that state forgets them until a directory node answers. Holding its readers until then was rejected on paper: it cannot tell that there was a restore, so any full disk would make reads depend on the directory. After `new-history` it does hold them.

**Tests.** The end of `a_shard_takes_deposits_that_come_late_…`. `open_n2524_…` is expected to fail.
