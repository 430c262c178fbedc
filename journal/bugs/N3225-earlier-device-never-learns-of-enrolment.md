# N3225: a device that was restored before its owner enrolled never learned of that

Status: fixed

**Found by** the tester of clients (a model), on real processes. A worker enrolled on their phone. Their laptop had no colleagues, and showed a revoked colleague's mail under their name, as urgent.

**Cause.** A device finds its organisation in its owner's lock, and read that only when it was new or had been refused.

**Fix.** A device that has no organisation reads the lock once for each all-staff list that it finds itself in. So does one that was left behind before the upgrade.

**Cost.** One request, which anybody can cause by inviting the worker to such a list. Until the registrar has admitted the worker, the other device still knows nothing.

**Test.** `groups/earlier_device_never_learns_of_enrolment`, the tester's script, which was wrong without the fix.
