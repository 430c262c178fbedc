# N4180: a letter that was deleted before a backup counted as missing

Status: fixed

- **Found by:** the test of [every way in](../decisions/device/one-letter.md), in 4 of its 92 runs.
- **How it showed:** A restored device showed the newest mail ahead of its cursor, and then took a backup. A letter in the middle had been deleted before that backup. The device counted a gap in its sender's numbers for good.
- **Cause:** A backup says only that the letter's ID has been seen, so its head was passed over without being counted.
- **Fix:** A head that is not new is counted if its number is above all that have been counted from its device, since it then cannot have been.
