# Posts are sealed to a device that their author knows to be shut out

Status: fixed

**Found by** the documents' caveats, and by the tester of groups (a model), who read that an admin's post does not wait for the new key.

**Cause.** Sealing a moved member's leaf anew was a chore that held no post.

**Fix.** For an admin it is now the chore that holds posts, as after a leave. Their posts also wait while the member's lock is being read. **Cost:** a few round trips for an admin's post after each sign-out.
No test isolates that race.

## Other members
A leaf's holder is sealed for admins, so a member could not tell whether the key in force was from before a sign-out.
Waiting for the next key was weighed: a member who hears after the admin has acted would wait for ever.

**Fix.** The record of a group of up to 200 lists the moves that it has followed, in a slot that was unused. 0.5.0 carries that slot over unread, so it is sealed under the record's number, and a stale one does not open.
A member's posts wait while they know of a later move, or while the record lists somebody whom they know to be revoked. It is the same wait as after a bare leave note.

**Cost.** After a sign-out or a revocation, those who know cannot post until an admin connects, or they run `group join`. That includes whoever signed out. An admin from outside the organisation never hears of a revocation, and must be asked.
Each record has one more slot: 17 bytes, and up to 18 for each member who has moved.

**Tests.** `shut_out::the_posts_of_a_member_who_knows_…` and `they_also_go_after_…`. `groups/knowing_member_posts_to_thief` had been expected to fail.

## Members who had not heard
They still posted under the old key, as did all members of a group of over 200. The sign-out note and the read of the book, both from [N1854](N1854-admin-who-only-posts.md), hold their posts too. That entry has the costs and the limits.
A member of a large group tests each revoked address against the roll.

**Test.** `shut_out::a_member_who_has_not_heard_…`, whose first case had been expected to fail.

## A silent book
A post went regardless after 10 s, or 2 s if the book had been late before. A registrar's devices read no book at all, and a follower trusted a subscription that might have hung.

| option | verdict |
|---|---|
| The revocation closes the group's key at its swarm, as a sign-out does | The registrar knows no private group, and no swarm may know a group's members. Not built |
| Read every member's lock when the book is late | A node would see all members but the author asked for, just before a post. Not built |
| Wait for the book alone | One swarm's outage would stop every private group |
| **Wait for the book, or for a record of `all-staff` that has not changed** | The registrar renews that record after each write, before it says "in force" |

That renewal was skipped if the answer to the book's last write was lost. It now follows from reading the write back. No test isolates that.
A read covers only the posts that were written before it began. Followers and registrars make it too.

**Cost.** While both of those records are out of reach, plain posts to private groups wait, unless their author runs `group join`. They share a swarm in one organisation of as many as there are swarms. A follower's post takes one more round trip.

**Tests.** The module `silence`. All but one of its seven failed without the fix. `shut_out::an_admin_whose_own_swarm_is_down_still_posts` demanded the leak on one of its seeds, and now demands the wait there.

## Authors from outside
They cannot open the book. Reading each member's lock before a post has the fault above. So the book has a shelf of hashes of revoked addresses, and a group's record names its members' books.
Any registrar could list any address there, and have an admin remove them. So a hash only says whose lock to read.

**Cost.** An outsider's post waits for a round trip, and for the book's swarm if that is down. Such a group's record has 33 more bytes, and its admin writes one more record to name a book. That has a new key: without one, a member who only posts never fetched it. Anybody who knows an enrolled address can count the revoked.

**Tests.** The module `outsiders`. All four failed without the fix.

## Left
- **An urgent post goes when the book is late,** with the posts before it. A device cannot tell a silent book that has a revocation from one that has none, so it must either hold a call for help or risk that reader. `silence::open_n1847_…` shows the choice.
- **In a group of over 200, an outsider who is no admin** has no addresses to test. The hashes in its roll depend on the group, so the book would have to give out the addresses themselves. `outsiders::open_n1847_…` shows it.
- **A member on 0.5.0** does not wait after a sign-out. `groups/old_member_posts_to_thief` is expected to fail.
- Outsiders are covered only once the registrar and one of the group's admins have connected with this release.

## In 0.7.0
An urgent post waits like any other, and its author is asked. The book lists revoked addresses, so a large group's roll can be tested. Both tests that were expected to fail now pass. [The poster shuts people out](../decisions/groups/who-is-out.md) has the design.
