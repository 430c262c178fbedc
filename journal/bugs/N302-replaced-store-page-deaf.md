# N302: a page whose store had been replaced said "Connected", and showed nothing new

Status: fixed

**Found by** the tester of the device's fixes (a model), in the fix for K7.

**How it showed.** After the home was replaced under it, the page showed neither new mail nor an error.

**Cause.** Only writes failed. The page went on reading the old files.

**Fix.** Reads fail with `Error::Replaced` too, which the page shows.

**Cost.** Four calls of `stat` for each read.

**Tests.** `nothing_is_queued_into_a_store_that_has_been_replaced`, and `replaced_store_page_deaf`.
