# N4019: an admin who had overruled a sign-out was told "you were removed"

Status: fixed

**Found by** a tester (a model).

**Cause.** The device that signed the others out sealed the admin's leaf to its new key. To the first device that looks like a removal, and the event stayed after the phrase had brought it back.

**Fix.** The event is taken back when the same membership opens again. While the device is signed out, the event says so.

**Test.** `posters::an_admin_who_overrules_a_sign_out_…`.
