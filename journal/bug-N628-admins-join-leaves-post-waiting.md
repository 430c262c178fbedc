# An admin's `group join` left their posts waiting

Status: open

**Found by** the tester of groups (a model). After a loss, for an admin with two devices, `group join --wait` exits 0 and their posts still wait for the other
admins. The same command, run again, has them go.

**Cause.** One command has two meanings: giving one's word, and going on without the others'.

**What was weighed.** Having the first run do both would send every such admin's posts, unasked, to somebody whose removal another admin has yet to put back.
Telling the two apart takes a new command or option, which was not built. The manual now describes both. A repeat, after a timeout say, still lifts the guard.

**Test.** `groups/admins_join_leaves_post_waiting`, which is expected to fail.
