# N2134: a block on a device that was behind hid earlier mail there

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** A phone had read a message. The laptop, which had not fetched it, blocked its sender, and never got it.
- **Cause:** A block starts at the cursor of the device that makes it.
- **Fix:** A device that hears of a block, and had read further before it was made, puts the later place on the list. The other then fetches that mail again. Doing so for all that a device has shown would bring back what was sent after the block.
- **Test:** `a_block_on_a_device_that_is_behind_hides_nothing_…`.

## Posts, followers and lifted blocks

- **How it showed:** That covered only direct mail, and only if the other device heard of the block before it was lifted and before it fetched more.
- **Fix:** A device that has others keeps each shown message's number, so it can name the last that it showed before the block. It does so for every mailbox and every block, even in a group that the blocker had not heard of. The blocker reads again what it passed over, though the block has ended.
- **Tests:** `a_block_on_a_device_that_is_behind_hides_no_post_…`, and `a_block_that_is_lifted_before_another_device_hears_…`.
- **Cost:** One more row for each message that such a device receives. "Before" compares the two devices' clocks. A message that has been deleted since moves no block. 0.5.0 ignores the later place.
