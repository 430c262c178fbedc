# An admin who only posts shuts nobody out

Status: fixed

**Found by** the tester of groups (a model). After a member's sign-out the admin ran `send`, `group remove` and `send`. The signed-out device read both posts.

**Cause.** Those commands did not read the admin's mailbox, where the notice waits. `send` did not read the staff's book either, so a revoked colleague read on in the same way.

| option | verdict |
|---|---|
| Read the admin's mailbox before each post | Built, and held back. A send is put off for 0.3 to 2.5 s after such a read, so each took about 1.6 s, and `device/closed_group_loses_last_posts` outran its 1,500 s. It caused N2226, helped no other member, and tied the post to the admin's mailbox |
| Have the group's swarm check its members' locks | It would have to know the members |
| A note that gives everybody else a new key, as a leave does | No post would wait. But 0.5.0 passes over a note that it does not know, and would lose every later post |
| **A note with no key** | The swarm already refuses a post that does not name the last note. It takes no new request, no upgrade of nodes and no read before a post |

**Fix, for a sign-out.** The owner's device adds a sign-out note to each group's record. Whoever posts next is refused, and fetches the record. An admin reads that member's lock, changes the key and then posts.
A thief can sign a note too, so the admin takes no key from it. If the lock cannot be read, the admin leaves the note in place and holds their own posts.

**Fix, for a revocation.** Nobody in a private group is there to write a note, so a colleague's device reads the book before it posts to one. That read names no worker, and so puts nothing off.

**Cost.**
- After a sign-out, every member's posts to that person's groups wait until an admin connects, or they run `group join`. For a team that is the registrar.
- Each sign-out makes each reader of those groups fetch one more record.
- A colleague's post to a private group takes a read link and a round trip first, unless the device follows its mail.
- The note comes 0.3 to 2.5 s after the lock, as a leave's notices do. A node that holds both mailboxes can guess that this person is in that group. It learns nothing of who posts. That was not measured.

**Left.** [N1847](N1847-posts-sealed-to-shut-out-device.md#a-silent-book) has what happens if the book does not answer. A device that is cut off between its lock and its notes tells the groups when it next connects.
If an admin changes the group while the member's swarm is down, the note goes, and other members can post until that admin has read the lock or the owner has synced.

**Tests.** In the simulator's `staff` tests: `shut_out::an_admin_who_only_posts_…`, which had been expected to fail, `a_registrar_who_only_announces_…` and `an_admin_who_cannot_read_the_lock_…`. On real processes: `groups/admin_who_only_posts_keeps_thief_in`.
`claims::an_invitation_that_nobody_stands_for_…` had a thief post without reading. It now hands the same sealed post to the swarm, and checks what it did before.
