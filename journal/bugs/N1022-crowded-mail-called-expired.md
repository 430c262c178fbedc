# N1022: mail that waited for room on the disk is called expired

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** All 1,080 of strangers' messages were printed once there was room, and `fetch` said that 59 had expired, in two runs of two. Nothing was lost.

**Cause.** K42's fix. Mail that had waited was taken off what is owed only when the cursor opened it. What was shown ahead is passed unopened, so `settle_crowding` counted it as expired.

**Fix.** It is taken off when it is shown, so it does not matter whether the cursor ever meets it. If another device's drop took the last of what is owed, the rest is called dropped.

**Cost.** None. The device keeps only a range and a count, so after a drop of part of that range the total is right, but the dropped part is called expired.

**Tests.** `text_that_waited_for_room_…` (two), and `regressions/device/crowded_mail_called_expired`.
