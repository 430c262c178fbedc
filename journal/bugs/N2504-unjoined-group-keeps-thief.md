# N2504: a signed-out device read on in a group that was never joined

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** A member read a stranger's group as a request, and signed a device out. After the admin's sync, that device still read new posts.

**Cause.** A stranger's group was told nothing, so that it cannot learn when the worker is online.

**Fix.** It gets the sign-out note too, but only within five minutes of the sign-out. The lock shows that time to anybody.

**Left.** A stranger's group that the device finds later is told once it is joined.

**Test.** `groups/unjoined_group_keeps_thief`.
