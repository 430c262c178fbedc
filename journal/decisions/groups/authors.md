# Checking a post's author

## Problem
All members share the key that the swarm checks, and each post is signed by its author inside. Nothing tied the two together, so a member could sign with a fresh key
for every post, and no block held. `only_members_posts_are_shown_…` shows it: readers printed a post under a throwaway key, and one that a member made with a removed person's.

Above 200 members only admins know the list, and the swarm must learn neither it nor the author. Posts are much of a catch-up, whose bytes and round trips must not grow.

## Options
A post's size is the mean stored head for 2,000 texts of 40 to 400 bytes in each of the corpus's seven languages, from `examples/sizes` sealed for a group, with the proof's bytes added to the letter.
The second and third rows were measured only in that way. The rest of their cells, and the fourth and fifth rows, are reasoning.

| option | a post | joining 20,000 | a removal, for a reader | why, or why not |
|---|---|---|---|---|
| No check | 276 B | 224 to 338 kB | 870 or 1,435 B | |
| An admin's signature in each post, 64 B | 324 B, 17% more | the same | the same | One more signature to check for each post. It outlives a removal, unless readers also keep a list |
| A Merkle path in each post, 242 B | 503 B, 82% more | the same | 32 B more, and every poster needs a new path | |
| A proof fetched when an author is first met | 276 B | the same | the same | A round trip for most posts of a large group, and it names the author's leaf to the swarm |
| The whole list with each reader | 246 B, since a leaf stands for the key | 640 kB more | the same | Every member's device would give up 20,000 addresses |
| **A fingerprint of each member, with each reader** | 276 B | 425 to 539 kB | 871 or 1,436 B | |

The roll costs 201 kB once. A signature in each post costs that much after 4,200 posts, and again for every 4,200 after. Any proof in the post has a second fault: posts from 0.2.0 have none and must be shown,
so a forger would simply leave it out. With the roll, posts did not change, and those from 0.2.0 are checked too.

| question | option | why, or why not |
|---|---|---|
| Which groups need one? | All | A group of up to 200 lists its members, and an announcement group its admins. **They need none**, so the group that reaches everybody pays nothing |
| How long is a fingerprint? | 8 B | Any of 65,536 will do for a forger, so 2^48 keys find one |
| | **10 B** | 2^64 |
| Under which key? | One that lasts | Anyone may fetch a record, so a removed member could test for ever who has joined |
| | The key in force, sealed afresh | 201 kB for every reader at every removal |
| | **A chain: each slot holds the key of the one before** | |
| When is it written? | With every change | About 67 B a change, by arithmetic |
| | **With every 32nd, or one whose step cannot name everyone** | Steps already name who came and went. Over 96 changes to a group of 2,000 it was 1,242 B of a reader's 116,298 |

## What failed
- A founder who had been removed could still send a notice of 0.1.0, and so attach a mailbox with no check to the group. Such a notice now counts only from an admin.
- An admin who upgraded wrote no roll until something had them open the record again. Their first read now does.

## What is left
- A post names its key, not its record. So the test is "a member while that key was in force, or since". Every removal makes a key, so nothing is lost for those who went.
  But a member who holds a removed person's secret key can seal under an old group key in their name, for as long as the record lists that removal. That is one name, and a block holds.
  Refusing keys that go backwards in the mailbox's order would end it, and would also drop honest posts after a swarm's restore.
- A member can test whether an address that they know is in the group. They still cannot list it.
- A group of over 200 that only 0.2.0 has changed has no roll. Its posts pass unchecked until an admin upgrades, since refusing them would lose mail.
