# A leaver's keys worked until an admin connected

Status: fixed, but for a limit

**Found by** an earlier issue and the documents' caveats. After `group leave --wait`, a copy of the leaver's home read new posts, and no poster was
told. An admin who stepped down could sign records meanwhile.

**Cause.** Only an admin could make a record, and an admin's own leave kept the admin secret.

**Fix.** A leaver adds a [rider](../../docs/protocol/groups.md#leaving-with-no-admin) to the record, with a new key for everybody else. No post waits. An admin who
goes makes a new admin secret and forgets it. **Cost:** a leaver uploads 81 bytes for each member, and each reader fetches that. An admin's going writes the
whole tree twice, and uses two of the 1,000 successions. Members on 0.3.0 read and post nothing between a leave and an admin's next record, and an admin on
0.3.0 must upgrade if another has. With an altered program a member can, by leaving, make others wait for an admin.

**What failed.** A first design had the rider change the read key too. Any member could then have stopped the group again and again, unnamed.

**Left.** A rider seals to each address. Members of a group of over 200 have no addresses, and 20,000 sealings would be 1.6 MB for each reader. That takes public keys
in the tree, which was not built. The same is left once a record has no room for riders, after a loss, and until an admin of this release has changed the group.

**Test.** `standing::a_copy_of_a_leavers_home_reads_nothing_after_the_leave` in the simulator's tests of groups, which was expected to fail before, and `rider::tests` in
`swarmpost-group`. On real processes: `known/k35c_leaver_reads_on`.

## Two designs for large groups, by arithmetic only
Riders are now called leave notes. Since mirrors, one swarm's loss no longer stops them.

| design | note | cost |
|---|---|---|
| Public keys at every 64th and 1,024th leaf, and a leaf's own in its sealing | 11 kB for each reader, ten times a removal | Four leavers fill the record, so the bug returns at the fifth |
| Each member gets the labels of every leaf but their own, from a tree of hashes. The new key mixes in the leaver's | 100 B, and even an altered program lacks the key | 32 B a member, so a full group passes 16 MiB. Every removal grows by a third. Two leavers together have both labels |

Neither was built. The second is the better one, if records grow.

## Bare notes
No leaver of a large group can change the key with today's records. All that the others have and the leaver lacks are symmetric keys of the tree, so there is nothing to seal to. Either design above
would mend that, but only once an admin has written the tree anew, and a full group has no room for them. So the leaver now says only that they have left, and posts wait for any admin.
The same holds once a record has no room for keys: a note with keys must leave room for a bare one. **Cost:** in a large group one leave stops all members' posts while every admin is away, unless each runs `group join`.
The second design would end that wait, and is still not built.

| what one leaver of 5,000 costs a reader in another run, with the admin online | bytes down |
|---|---|
| A bare note at once | 2,148, which failed the test's limit of 2,000: every reader fetched two records |
| After 10 s, if no admin has acted | No note is written, and the limit holds |

A full record of junk notes holds no posts. That would let any member stop a group unnamed, and such a member can pass posts on anyway.
While a group awaits its admins after a loss, no note is written. Posts wait for those admins already, and each has the leaver's notice. If mirrors end that wait, the note comes with the leaver's next `sync`.

**Left.** An earlier release's record may take no note. A swarm could take one regardless, but every device of that release, its admin's too, would then find the record unsigned, and read nothing.
So an admin's device replaces such a record when it first connects. An altered program can keep any key that it makes itself.

**Tests.** `standing::posts_to_a_large_group_wait_…` and `leave_note::tests::a_leaver_who_cannot_change_the_key_…`.

## Ending the wait: three designs, by arithmetic only
One leave holds a large group while every admin is away, which is bad where somebody leaves daily. None of these is built.

| design | for each member | a removal from 20,000 | note | fault |
|---|---|---|---|---|
| Labels from a tree of hashes, under the tree's keys at levels 0, 1, 3 and 6 | 60 B | 276 B more, past the tests' 1,600 | 100 B | A member who is added again at another leaf has seen its label. A full group needs 20 MiB |
| The same under keys that never change | 74 B | the same as now | 100 B | That too, and joining passes the tests' 400 kB |
| **A threshold PRF, two of n.** Each member has the point, at their address, of a line that only admins know. The leaver gives their share of its value for this record, with a proof | 37 B | the same as now | 200 B | It needs a verifiable PRF (RFC 9497). The `voprf` crate brings a second curve library |

The third is the one to build. Every other member has two shares and the leaver one, no leaf is named, and the proof stops a leaver from giving members different keys.

Two costs come with any of them. A leaver's copy together with any former member's has the new key, until an admin connects; the wait has no such gap.
And 0.4.0 passes over a note that it does not know, so it would count the later posts as unreadable and lose them. The note must be a new type of extra, which that release finds unsigned, and so stops at.
Its members and admins then read nothing until an admin of this release connects.

`standing::open_k40_…` shows the wait, and is expected to fail.

## Records that take no note
This was the last way for an unaltered leaver to keep the key with nobody told. Nothing can be added to such a record without stopping its own release, but the group's mailbox takes any post.

| option | verdict |
|---|---|
| Hold all posts under such a record | An upgrade would stop every old group whose admin is away |
| Send each member a notice | A large group's members have no addresses |
| **Post the leave to the group** | Earlier releases pass over it. A member's device reads the group before it posts, and then waits as for a bare note |

A sign-out goes the same way. An admin's device replaced such a record without reading the leaver's notice, and posted meanwhile. It now reads its mailbox first, and its posts wait.
**Cost:** in such a group only, a fetch before each batch of posts. That has the [same bounds](N1854-admin-who-only-posts.md) as the read of the book.
**Test.** `groups/leaver_of_old_group_reads_on`, with a group that 0.3.0 makes. It was wrong without the fix, for a leave and for a sign-out.

## What cannot be fixed
**An altered program.** A leave is only its author's word. A program that wants to keep the key, or an admin's powers, need not say it: it shows "left", sends nothing, and stays a member.
No node or member can tell that from a member who is quiet. So no design takes anything from an altered leaver, and only an admin's removal does.

That proof leaves one case out: a program that does leave, so that members are told, and keeps the key which it drew. `leave_note::tests::open_k40_…` shows it.
Holding posts after every leave was tried, as one changed call in `exposures`. Of 19 tests of leaves in the simulator, `a_copy_of_a_leavers_home_…` then failed, since no post was stored.
Each honest leave would stop a small group, and its calls for help, until an admin connects. The altered program would simply stay in. So it was undone.
A second key, drawn by the next member to post, would need no wait. But 0.5.0 passes over such a note and loses the later posts, and nothing shows which release a member runs. It was not built.

**The wait in a large group** stays on purpose. Any key that members derive without an admin comes from what each was given earlier, so in each design above a leaver and one former member have it together.
Members on 0.5.0 would also lose the posts under that key. That would trade a delay for a leak and a loss, so the threshold design is still not built.

## In 0.7.0
A leaver no longer draws the key: the next poster does. [The poster shuts people out](../decisions/groups/who-is-out.md) has the design and the tests. An altered program that only pretends to leave is a limit in the threat model. Posts still wait for an admin after a sign-out, a revocation, or a leave from a large group.
