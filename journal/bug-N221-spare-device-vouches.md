# An admin's spare device vouched for a lost removal

Status: partly fixed

**Found by** the tester of the fixes to groups (a model). After a restore, a device that had never seen a removal vouched for the group, and the
removed person read new posts.

**Cause.** An admin's word was given by whichever of their devices connected first.

**Fix.** A device that finds a list of groups which it did not write notes there that its owner has several. None of those vouches until its owner
runs `group vouch`, and each asks for that. So after a loss, an admin who has ever restored must run one command for each group.

**Test.** `losses::an_admin_with_several_devices_vouches_only_when_they_say_so` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/second_device_vouches_for_lost_removal`.

**More triggers**, all mended later:

- A copied home did not know that it was one. The store now keeps its file's time of birth, which a copy does not share. `groups/copied_home_vouches` shows it.
- A backup that the list had left behind did not notice. Any record of the list that the device did not make now counts, which
  `vouching::a_backup_that_the_list_has_left_behind_does_not_vouch` shows.
- A device could vouch before it had read the list that names another. It now waits for the list.
- A restored device whose list was lost took itself for the only one. `restore` now says that it is not.

**Left.** The first device still vouches if the second left no trace: it was made after the network's backup, and the first
never read the list in between. So does a disk image, or a backup that is written into the old file, if the list has not changed since. That device and
the network are then, bit for bit, what they would be had no other device existed. Only asking every admin, always, would cover that, and every group would
then wait for a typed command after any loss. `vouching::open_n221_…` shows it, and is expected to fail.

**Tried.** Always asking takes two lines, in `may_give_word` and `awaits_own_word`, and does close this. But no group then recovers from a loss until each admin has typed
`group vouch`, and 18 of the simulator's 40 tests of losses failed with it. There was no time to rewrite and check those and the scripts, so it was undone.
