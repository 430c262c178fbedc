# A moved post lost its correction

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** `group move-posts` gives each waiting post a new ID. A waiting correction still named the old ID, so the new group showed the old words as current.

**Fix.** A correction follows its post to the other group.

**Test.** `regressions/device/moved_post_loses_its_correction.py`.
