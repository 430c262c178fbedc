# The poster shuts people out

## Problem
Release 0.6.0 could seal a post under a key that somebody held who was out of the group. It had five known ways to do so, and each had been patched more than once.

| way | shown by |
|---|---|
| A leaver drew the next key, and an altered program could keep it ([K40](../../bugs/K40-leaver-keeps-keys.md)) | `open_k40_a_leaver_who_remembers_…` |
| An urgent post went after 2 s of silence from the book ([N1847](../../bugs/N1847-posts-sealed-to-shut-out-device.md)) | `open_n1847_no_urgent_post_…` |
| An outsider in a group of over 200 could not test the book's hashes against the roll (N1847) | `open_n1847_no_post_of_an_outsider_…` |
| A group's record did not name the book of a member who enrolled later ([N2821](../../bugs/N2821-late-enrolment-goes-untold.md)) | `groups/unaccepted_group_posts_to_the_revoked` |
| Notes that older admins took away (N2640, N3220) | scripts with 0.5.0 |

Reading the code showed two more. An admin leaves by a record of their own, and so draws its key (N4140). And a record that was full of notes took no leave, while posts went on (N4141).

The common cause was that safety rested on the person who was going, or on word that had to reach the group before they went. The rule now is that the author of a post finds out who is out, and never relies on them.

## Who draws the key after a leave
| option | verdict |
|---|---|
| The leaver, as in 0.6.0 | They know it |
| Posts wait for an admin | Safe, but every leave stops a small team until its admin has a link |
| **The next poster, by a key note** | Safe, and nobody waits for an admin. The first post after a leave pays for the note |
| MLS | An earlier trial with `mls-rs` at 20,000 members had a tree of 3.5 MB and a removal of 1.6 MB, against 0.5 MB and 1.5 kB here. Members also need every commit, so a phrase could not restore them |

A key note must be signed by a member who stays. The first sketch had no signature, since the note is sealed with the group's key. But the leaver has that key too, and could have added the key note themselves.
A leave now takes two notes, so the swarm takes 32 in place of 16. The room in bytes is the same, and holds 3 key notes in a group of 200. One key note covers every leave before it.

## How a poster learns which books to read
An outsider cannot know who has enrolled where. These were weighed by reasoning, and only the last was built.

| option | verdict |
|---|---|
| The record names its members' books, as in 0.6.0 | The enrolling device must tell every group, even a stranger's, and one whose invitation it has yet to fetch. Each gap was a leak |
| Read every member's lock before a post | Up to 200 requests, which also show the members to the swarms |
| One record of revocations for the whole network | Every post in every network would depend on one swarm, even where nobody has staff. Staff would read it beside their own book, at each waking |
| The revoked addresses in the map | No read at all. But the map is a cache: a swarm that is cut off from the directory would take the post |
| The operator names each book in the map | Simple, but an organisation is unsafe until somebody runs a command that no manual of 0.6.0 has |
| **A book names itself, through its shard's leader** | No command. A network with no organisation reads nothing, and staff read only their own book |

The map is still a cache, but of something that changes once, when the staff are first imported. A post lists the books that its author knew, and the group's swarm refuses it if its own map has more. So a device that has been away since before the organisation existed cannot post past it.
A revocation is called in force only once the registrar sees its book in the map.

**What that opens.** Anybody with an invite can make a book, and every poster would read it. So only 8 name themselves, and none displaces another. `network books` lets the operator add a ninth, or bar one. A false book can revoke nobody, since only a lock counts.

That left three faults. A bar freed a place, which the next false book took, so the operator could never end a flood. A restore could forget a real book's name, and a flood could then take its place. And a registrar saw its ID only once a revocation was stuck.

| option | verdict |
|---|---|
| Rank books by their staff, or by their age | Made-up staff cost nothing, and first come already ranks by age |
| No bound, or one shared shelf for the books past it | A flood then costs every post, or fills that shelf |
| Only one book names itself | A flood costs nothing, but every second organisation needs a command, even where nobody floods |
| **Eight, and none once the operator has barred any; `new-history` keeps the places that the folder has seen** | A named book stays named, and `network books only` ends a flood for good |

Staff get their invites from their book, so it is named before any of their devices can be seized. A book that comes after a flood still needs the operator, and its registrar is told so. No rule can spare that: a false registrar can do all that a real one does, so only the operator can tell them apart.
The same holds after a restore from before a book was named, if no command from the operator's folder had seen it.

The test of a restore first passed without its fix. It restored only the nodes' `data`, and the map beside their keys named the book again.

The open shelf now has addresses in place of hashes, because a roll can be tested only for an address. That is 32 bytes for each revoked person in place of 8, and it shows those addresses, with no names.

## A book that has been lost
The first version took any answer from the book's swarm for news. A tester (a model) burnt that swarm, and a post then reached somebody whose revocation was in force (N4261). Release 0.6.0 had the same fault.

A book now answers only if its swarm calls it whole, as a group's record must be. The registrar restores that by a mark, once it has written every row back.
A book with a shelf missing was also going to count as lost. But a false registrar can upload such a book, and would then have stopped every outsider's posts. So only the swarm's word counts.
For the same reason `network books add` now only makes room: a mistyped ID would have named a book that never answers.

Mirrors could also have called a book whole that lacked its last revocation, since a swarm waits for a mirror only when a record's keys change. The book's unused posting key now follows from its open shelf.

## A registrar that is behind
The mark needs no command, so a registrar's spare device gave it for a book that lacked its other device's revocation ([N4300](../../bugs/N4300-spare-registrar-vouches-for-the-book.md)). It now first reads the lock of everybody on its staff.

| option | verdict |
|---|---|
| Wait for the registrar's other devices | One of them may be gone for good, and every post would wait with it |
| Ask a person, as `group vouch` does | At the spare device they know no more than it does |
| Compare the book with `all-staff` | One read, but a loss that takes the book's mirrors has usually taken that record too |
| Read the locks only if another device is known | The list that would say so can be lost with the book |
| **Read every active holder's lock** | The directory keeps the locks that shut somebody out, so they outlive the loss of every swarm |

## Urgent posts
They get no exception. A call for help that reaches the person it is about may be worse than one that is late, and only its author knows. The post shows as refused as soon as the book is late, after 2 s and six round trips, and the page then asks.
Direct mail and answers to roll calls never wait. Nor do a registrar's posts to its own groups, unless one has a guest and the map names another book.

## The morning storm
A post still waits for a read that began after it was written, beside the waking's other first reads. No cached answer is used. That read is made only by a device that has a post to send.
For staff it asks for the book and for the record of `all-staff`. That record changes after every write to the book, and a waking's fetch names it anyway. So the book's request can later be dropped when that fetch finds no change, with no new format.

## Cost and tests

- The first post after a leave waits for its key note and for one more read of the record: two round trips. The note has 81 bytes for each member, as the leaver's had.
- In a network with an organisation, a post by somebody outside it takes one more request for each book, and waits while that book's swarm is down. Before, that held only for a group whose record named the book.
- A post's request has 2 more bytes, and 4 for each book.
- After an admin leaves a group of over 200, posts wait for another admin, as they do after a member's leave.

It removed book notes, the writing of posted notes and of records' lists of books, and the notice by which a member asked outside admins to read their lock. Those files lost about 180 lines, and the readers of all of those stay.
The plan had been to delete most of `other_books.rs`, but it grew: testing a large group against a long shelf is slow, so the result is kept. With posters and the staff list, the commit removed 960 lines of product code and its unit tests, and added 2,220.

The simulator's `staff::who_is_out` tries both sizes, both kinds of group, a colleague and an outsider as author, urgent and plain posts, three orders of joining and enrolling, and a leave by a member or an admin.
With no book in the map, the revoked held the key in both sizes, and a poster with an old map reached them. That poster also did so without the swarm's check of books. With leavers not counted as holding the key, both tests of leavers failed.
