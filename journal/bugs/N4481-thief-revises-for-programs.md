# A thief's correction replaced an order in programs

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** The first message rightly stood, but the line from the signed-out or revoked device still had `revises`. A program that followed the manual replaced or erased its order.

**Fix.** Such a line is a plain message, with its `doubt`.

**Test.** `regressions/device/thief_revises_for_programs.py`.
