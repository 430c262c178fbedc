# N4841: a courier called mail complete while a message waited for its file

Status: fixed, and never released

**Found** by [sending a file of 5 MB](../checks/courier-and-inventory.md) to a worker whose share of a default trip is 2 MiB. For two trips `courier open` printed neither the message nor its caption, and said only "Your mail is complete up to" now.
A file of 25 MiB would have needed 13 trips, and expired, with no hint that `--size` would help.

**Cause.** The date and `has_more` describe heads. A message is printed when its parts have come too.

**Fix.** `opened` has `files_left`, and the command says how many messages wait and what makes room. The page warns of them too. Holding the date back at that message was the other way, but a date that stays still is how a worker sees that their file was not carried.

**Test.** `courier::untold::a_file_that_is_larger_than_its_share_…`.
