# N6037: a revoked newcomer read a post whose author had not heard of them

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** An admin added a colleague to a private group, and that colleague was revoked. A member who had not fetched since the addition then posted, and the revoked device read the post. No fault was needed.

**Cause.** The author read the book before the post, and held it against the members in its old record. An addition keeps the key, so the swarm took the post. The same old record decided whether any book was read at all: none for a group of one, and no other organisation's for a group of colleagues.

**Fix.** The charter and the map decide whether a post needs news. Beside the books, the device asks which record is in force, and a new one is held against the books again. An admin's posts wait until the lock of each revoked member has answered; before, they went after six polls. A post to a team still reads nothing, so a guest's joining gives the team a new key. See [the decision](../decisions/groups/news-before-a-post.md).

**Cost.** One more small read beside the book's, and a round trip if the record has changed. That read shows the group's swarm that a post is coming. A post whose group's swarm is silent now waits as for a silent book. Followers of a team subscribe again when a guest joins.

**Guessed wrong.** The tester proposed posts that must name the record in force. That is [N43](N43-posts-starve.md) again, and it would starve every courier.

**Test.** `staff::behind` has four kinds of author, a guest in a team, and a seeded story. All failed without the fix.
