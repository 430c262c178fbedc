# N2942: a follower that had slept posted to a signed-out device

Status: fixed

**Found by** a reader of the code (a model), and then shown on real processes. It takes a group whose record [takes no note](K40-leaver-keeps-keys.md#records-that-take-no-note), and a read link that has died unnoticed.

**Cause.** Before a post, an open subscription counted as having read the group.

**Fix.** It is opened again, and the post waits for the answer.

**Cost.** A round trip before a follower's post, in such a group only.

**Test.** `links/woken_follower_posts_to_thief`, which was wrong without the fix.
