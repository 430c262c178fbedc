# An admin's `group join` left their posts waiting

Status: fixed

**Found by** the tester of groups (a model). After a loss, for an admin with two devices, `group join --wait` exits 0 and their posts still wait for the other
admins. The same command, run again, has them go.

**Cause.** One command has two meanings: giving one's word, and going on without the others'.

**Fix.** `group vouch` gives an admin's word, and `group join` only goes on without the others'. Each can be repeated.

**Test.** `vouching::an_admins_word_never_sends_their_posts_early_and_joining_gives_no_word` in the simulator's tests of groups. On real processes:
`groups/admins_join_leaves_post_waiting`, which was expected to fail before.
