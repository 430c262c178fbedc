# N6082: mail in a late file was thrown away

Status: fixed, but for an attachment that is spread over several files

**Found by** the tester of the courier (a model).

**How it showed.** A worker opened the second trip's file before the first, whose mail had expired in the swarm since. The first gave nothing, and its keys were erased. The same happened if a link came first, or if the worker had been taken out of a team between the trips.

**Cause.** A read behind the cursor was passed over, on the assumption that a later read had brought its mail. Items that had been counted as gone were skipped too. And a read was opened only with the keys that the device had by then, so any later change of a group's key or a sign-out made it unreadable.

**Fix.** Mail in a file is judged by its ID alone. A read that cannot move the cursor is taken aside: its new messages are stored and stand where they were written, and all else that it says is ignored. An attachment that was given up is taken if the file has all of it.

Each group's record is kept as it was at packing, once for all the files that named it. That record and the read's own give the keys and the authors of the time. `carry` no longer replaces the file in `earlier`.

**Cost.** A device keeps old group keys until their file has come back, or has lapsed. A program is handed late mail after later mail. The count of expired messages still includes those that a late file brought. The folder `earlier` grows until somebody empties it.

**What was guessed wrong.** The record in force seemed enough, since it leads back to earlier keys. But it drops the keys of posts that have expired, which are the ones that matter here.

**What is left.** Word that an attachment is gone still drops the parts in hand, so a late file with only the rest cannot complete it. Ignoring that word while any earlier file may come back would hold its text back for 60 days, since a file that was packed again never comes back.

**Test.** `courier::late`. Its first test opens three files, a repeat and a link in a seeded order, while mail expires and keys change.
