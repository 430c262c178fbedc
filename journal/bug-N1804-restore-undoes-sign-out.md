# A restore of every node undoes sign-outs and revocations

Status: partly fixed

**Known** from the threat model.

**Cause.** The locks, their mirrors and their deposits all go back together.

**Fix.** `network status` copies the directory's [deposits](../docs/protocol/deposits.md) to the operator's folder. `new-history` gives them back first, and every shard then holds its mailboxes until it has taken them in.

**Cost.** The folder grows by a few hundred bytes for each change of a lock that a status sees. The directory reads all its deposits at each status.

**What is left.** A thief reads between the restore and `new-history`, or later if the sign-out came after the folder's last status, until a device that knows the lock connects.
One who locks the mailbox in that time, when the backup has no lock, keeps it.
Holding drops and new locks after every cold start was rejected on paper: [no node can tell that from a power cut](bug-K4-whole-restore-unnoticed.md), so each would stop enrolment and sign-outs until the operator acted. Reading would still leak.

**Tests.** `regressions/known/restore_undoes_sign_out`. `open_n1804_…` shows what is left, and is expected to fail.
