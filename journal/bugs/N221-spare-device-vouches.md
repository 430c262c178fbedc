# An admin's spare device vouched for a lost removal

Status: fixed

**Found by** the tester of the fixes to groups (a model). After a restore, a device that had never seen a removal vouched for the group, and the
removed person read new posts.

**Cause.** An admin's word was given by whichever of their devices connected first.

**First fix.** A device that finds a list of groups which it did not write notes there that its owner has several. None of those vouches until its owner
runs `group vouch`, and each asks for that. So after a loss, an admin who has ever restored must run one command for each group.

**Test.** `losses::an_admin_with_several_devices_vouches_only_when_they_say_so` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/second_device_vouches_for_lost_removal`.

**More triggers**, all mended later:

- A copied home did not know that it was one. The store now keeps its file's time of birth, which a copy does not share. `groups/copied_home_vouches` shows it.
- A backup that the list had left behind did not notice. Any record of the list that the device did not make now counts, which
  `vouching::a_backup_that_the_list_has_left_behind_does_not_vouch` shows.
- A device could vouch before it had read the list that names another. It now waits for the list.
- A restored device whose list was lost took itself for the only one. `restore` now says that it is not.

**What that left.** The first device still vouched if the second left no trace: it was made after the network's backup, or was a disk image. That device and
the network are then, bit for bit, what they would be had no other device existed. Leaving a stranger's group also stood for an admin's word, and a restored device may take any group for a stranger's.

**Fix.** No device vouches by itself. After a loss each admin is asked, by `sync`, `fetch`, `status` and the page, until they run `group vouch` or answer there. They are asked even after
their own `group join`, which used to silence that. The page had no way to vouch, nor to go on without waiting, and now has both. The budget of unasked writes for a stranger's group (N223) is gone,
and so is the wait for the list. A device still notes that there are others, to see to their invitations.

**Cost.** After any loss, no group takes posts until each of its admins has answered, or each poster has chosen to go on. That holds for a group of one too, whose lost records may have added and removed people.
An admin's leave waits for their word. A program that is an admin must call `vouch_for_group`.

**Test.** In the simulator's tests of groups, `vouching::a_device_does_not_vouch_for_another_of_which_the_loss_left_no_trace`, which was expected to fail before, `…an_admin_is_asked_after_each_loss_…`
and `…leaving_a_strangers_group_…`. On real processes: `groups/first_device_vouches_for_traceless_second`. In the browser: `loss.test.js`. Tests that relied on the unasked word now have the admin give it when asked.
