# An admin's spare device vouched for a lost removal

Status: partly fixed

**Found by** the tester of the fixes to groups (a model). After a restore, a device that had never seen a removal vouched for the group, and the
removed person read new posts.

**Cause.** An admin's word was given by whichever of their devices connected first.

**Fix.** A device that finds a list of groups which it did not write notes there that its owner has several. None of those vouches until its owner
runs `group join`, and each asks for that. So after a loss, an admin who has ever restored must run one command for each group.

**Test.** `losses::an_admin_with_several_devices_vouches_only_when_they_say_so` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/second_device_vouches_for_lost_removal`.

**Left.** A copied home does not know that it is one, and a first device knows of the second only once it has synced.
