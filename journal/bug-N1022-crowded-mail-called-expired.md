# N1022: mail that waited for room on the disk is called expired

Status: open

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** All 1,080 of strangers' messages were printed once there was room, and `fetch` said that 59 had expired, in two runs of two. Nothing was lost.

**Cause.** K42's fix. By reading, `pass_if_shown` returns before `crowd_out` takes mail that was shown early off what is owed, and `settle_crowding` counts the rest as expired. No fix has been tried.

**Test.** `regressions/device/crowded_mail_called_expired`.
