# N2431: the return after a seizure made the thief's "safe" count

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker asked for help, and was revoked. The thief said "safe". After `sign-out --phrase` and `staff reinstate`, the board said `safe`.

**Cause.** A reply that was taken before word of the revocation was never judged again. Only a rule for people who are revoked now had hidden that.

**Fix.** That of [N2430](N2430-thief-replaces-a-true-position.md).

**Cost.** As for N2430. After a reinstatement with no sign-out, answers from during the revocation count on every device, as letters do. Before, that depended on when they were fetched.

**Test.** `groups/reinstating_vouches_for_the_thief`, also with `--seen`, and those of N2430.
