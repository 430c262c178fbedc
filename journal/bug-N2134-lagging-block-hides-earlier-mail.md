# N2134: a block on a device that was behind hid earlier mail there

- **Found by:** the tester of clients (a model).
- **How it showed:** A phone had read a message. The laptop, which had not fetched it, blocked its sender, and never got it.
- **Cause:** A block starts at the cursor of the device that makes it.
- **Fix:** A device that hears of a block, and had read further before it was made, puts the later place on the list. The other then fetches that mail again. Doing so for all that a device has shown would bring back what was sent after the block.
- **Test:** `a_block_on_a_device_that_is_behind_hides_nothing_…`.
- **Cost, and what is left:** It covers direct mail only, and only if the other device hears of the block before it is lifted and before it fetches more. 0.5.0 ignores the later place.
