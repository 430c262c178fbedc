# N20: `delete` said `erased` while the home still held the text

Status: fixed

**Found by** the tester of the device (a model). The store that a repair sets aside (K37) was a caveat in the manual.

**How it showed.** After a catch-up was cut, deleted texts were read back from the home. After a repair, they were read back from `damaged-1-mail.db`.

**Cause.** A page that is kept ahead of the cursor holds its items as they came, and `delete` looked only at the message's row. Nothing looked at stores that were set aside.

**Fix.** Deleting a message, or its file, empties its item in any kept page, the worker's own posts included. The item is opened first, since anybody can use any ID.
A store that was set aside may hold the only copy of queued mail, so it is never removed: `delete` names it in `staying`, and `erased` is false.

**Cost.** While a catch-up is unfinished, each deletion reads that mailbox's kept pages.

**Tests.** `a_deleted_message_leaves_the_page_that_was_kept_ahead_and_the_rest_is_delivered`, `a_store_that_a_repair_set_aside_is_named_and_left_alone`, `regressions/device/deleted_text_stays` and `known/k37_damaged_store_outlives_delete`.
