# A fetch printed a thief's message under its owner's name

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** `fetch` asked whether senders were being checked, and then printed pages until none was left. Word of a sign-out that arrived after the question, with the thief's message behind it, held nothing back. `history` was right afterwards, but a line is printed once. It met 6 of 40 readers on a busy machine, and 1 of 10 with 0.6.0.

**Fix.** Each page of the feed says whether senders were being checked at the moment when it was read, and `fetch` holds such a page back. Asking a second time after the read would have missed a check that ended in between.

**Test.** `regressions/device/fetch_names_a_signed_out_device.py`.
