# N206: a photo that the device lacked the memory for ended every later `sync`

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [K9](K9-page-loses-what-it-prepares.md).

**How it showed.** With 300 MiB of memory, a picture of 108 megapixels aborted `ui`, and then each `sync` before it had sent anything.

**Cause.** A failed allocation cannot be caught, and the stored message was tried again at every start.

**Fix.** Each try is counted in the store before it begins. After three the message is "Not sent". That costs one write for each, and two more commands may still end.

**Test.** `a_photo_that_keeps_ending_the_program_is_not_tried_for_ever`, which needs the new count and so was not run without it. `regressions/known/photo_kills_every_sync` was wrong before, and is right.
