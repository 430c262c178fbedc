# N2524: a restart forgot sign-outs that were put back on full disks

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. It was a gap in the fixes of N2221 and [N2206](N2206-full-disks-never-settle-locks.md).

**How it showed.** Every node was restored, with no `new-history` yet, and three of five disks were full. `network status` put the sign-outs back. The directory then went down and the members restarted, and 8 of 8 signed-out devices read mail.

**Cause.** Members that cannot log deposits kept them only in memory.

**Fix.** They keep them in the runtime folder, beside their watermarks.

**A reboot** still forgot them until a directory node answered. Holding its readers until then was rejected on paper: any full disk would make reads depend on the directory.
A member now works out which borrowed locks its log lacks. It writes those to its data folder if they fit, and sends them to the other members, again whenever one connects.
Taking room from the reserve file was rejected on paper, since votes need it.

If no disk has a free byte and every member reboots, the shard waits for the directory anyway. A member now asks it as soon as it connects, and not up to 3 s later.

**Cost.** One more member frame, and a small file.

**Tests.** The end of `a_shard_takes_deposits_that_come_late_…`. `a_reboot_forgets_no_sign_out_…` was expected to fail, and now passes.
