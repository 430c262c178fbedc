# N201: what the page had not yet queued was unlisted, and later mail overtook it

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [K9](K9-page-loses-what-it-prepares.md).

**How it showed.** After `ui` ended in mid-photo, `outbox` said "empty". "No, take the south road", sent by the command, arrived before the earlier "Take the north road".

**Cause.** Only `ui` and `sync` took such messages up.

**Fix.** Every command that opens the store first queues them. `outbox` lists those that cannot be queued, and `status` counts them. So a command may first spend a second on a photo.

**Test.** `what_the_page_left_goes_first_is_listed_and_is_not_deleted_unasked`. `regressions/known/preparing_mail_unlisted` was wrong before, and is right.

**The lesson.** A second place for unsent mail has to be known to all that knows the outbox. N200, N202 and N204 are the same slip.
