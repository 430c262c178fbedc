# N2202: a thief's timer survived a backup

Status: fixed

- **Found by:** the tester of this round's fixes (a model).
- **How it showed:** The reader moved to a new device by a backup, and answered. The answer was erased on both sides.
- **Cause:** A backup had the timer, but not who set it.
- **Fix:** It has a person's changes too, if their lock has not been read since.
- **Test:** `a_thiefs_timer_is_undone_on_a_device_that_has_it_from_a_backup`.
- **Cost, and what is left:** By reasoning: if the setter had moved to a key that the old device never heard of, the new one undoes their honest timer, and mail stays.
