# A group's one state

## Problem
The first release let the admin's device decide a group's state and copy it around: a new mailbox for each set of keys, a `Close` in the old one, and a `Welcome` to each member.
That was chosen so that a removal cost each reader one small message. Using it through the command line showed what else it cost:

- A backup or second device of the admin forked the group. Both sides' posts said `saved`, and a removed person kept reading.
- `saved` meant nothing until the post had been read back before a `Close`, so a busy group held up every outbox. A member who had missed the `Close` posted into a closed mailbox.
- Everything that a member needed expired with the mail, so a long absence or a restore needed the admin.
- One leaver of 5,000 cost the admin 5 MB.

Its tests had passed. They ran on mailboxes that were plain lists, bypassed the engine, and never had two devices for one admin.

## Options
These were reasoned through. Only the chosen one was built.

| question | option | why, or why not |
|---|---|---|
| Who orders changes? | The admins' devices, merging | Two removals can be merged, but not the keys that each side has already used |
| | Posts in the mailbox, as a log | They expire, and the swarm cannot refuse a post for old keys |
| | **The swarm, by a signed record** | It already orders the mailbox, and can refuse a late post in the same step |
| What does a change compare? | The number that it expects | Putting back a lost record must skip numbers, so it would need a second rule |
| | **Ancestry: the new record lists the one in force** | One rule serves changing, putting back and renewing |
| What is put back? | Each signed change, replayed | A reader sees only merged slots, and only some shelves, so only admins could |
| | **The state: the record signs a hash of each shelf** | Any member can give back the shelves that they hold. It costs about 40 B for each changed shelf |
| Who joined or left? | A post by the admin | Not atomic with the change, and a full mailbox refuses it |
| | **A sealed step in the record** | It also carries the key before, and the intents that were carried out |
| Who can list 20,000 members? | Every member | A list under old keys needs all old keys for ever. Under one lasting key, a removed member reads its changes |
| | **Admins; everyone up to 200** | As before, but a restored admin now has it too |
| How is an invitation answered? | A message to the admin | 20,000 answers would lie ahead of a person's mail |
| | **An empty item that the inviter probes for** | 17 B each, 256 to a request |

## What failed
- A backup holds the changes that were queued when it was taken. Carrying out "add X" again, a year later, would bring back someone who has since been removed. Hence intents have IDs that
  steps list, and a leave names its seats when it is asked for.
- An admin's stale view can make a change look done: "remove X", where this device has not heard that X was added. So each intent first fetches the record, for one more round trip.
- Removing a member who had filled the mailbox worked, and left it full. A fresh mailbox used to hide that. The quota now starts again with each posting key.
- On real processes, the first `group create --wait` never ended: a saved invitation was sent again before the engine had looked at the store.
- An audit on real processes found that a swarm's loss of the worker's list went unnoticed for a week, so a restore meanwhile found no groups. Each `sync` now looks.
- Seed 3,882: a change was rejected because its author had been demoted, and a backup carried it out after they were promoted again. An intent now dies with its author's term. Seed 114,097 did the same with a last admin's stepping down, so a rejection now takes a record too.
- Seed 1,818: a member who was added again, and left before hearing of it, named their old seat and stayed. A new leave now ends whatever seat its first look finds, unless the history shows that they were out in between.
- The first 800 seeds found two faults. A leaver's notice went to an admin who was being replaced, and waited a week to be repeated. A file that a member was fetching as they left was marked lost, and stayed so when they were added again.

## What 100,000 seeds found
27 failed on 5ea7b21. Each was replayed there with every tracker's state logged.

| seeds | cause | what changed |
|---|---|---|
| 4 leaks after a restore | The member who was putting a removal back met five unreachable members. The keeper counted those as refusals, called the `sync` done, and backed off, doubling towards five minutes. A stale device posted meanwhile | Unreachable members take the ordinary retry. A fetch is not done while a group waits to be opened or put back |
| 2 members who were never invited | An admin's addition was taken, the answer was lost, and they were removed or demoted. Their device said "rejected" | It keeps its attempt, and looks for it among the ancestors of the record in force, which needs no key |
| 9 changes undone or not made | A backup carried out a rejected change, or a stale device's leave was dropped in silence | Rejections take a record; the leave is rejected aloud |
| 12 posts unsaved or unread | After a power cut the simulator's middles hold dead connections for 15 s. The checker's six syncs took under 5 s, and in eight seeds the post was saved after the last fetch | The checker. The last sync counts only if it began after those 15 s, and saved nothing new |

The first guess for the leaks was that no protocol could prevent them. That holds until a member who knows better has reached the swarm, but here one had, and their `sync` had said that all was done.

## An invitation's timing
An invitation was stored 0 to 20 ms after its record, so a node with both mailboxes read off who joined. It now takes the random delay of a send after a fetch. The delay counts from the cause, not from when a notice's turn comes,
or 20,000 invitations, 64 at a time, would take seven minutes. A delay of minutes would hide far more, but a device is seldom online that long, and `--wait` could not wait for it.

## What is left
After a restore, an admin who knew nothing of the lost records can build on the old one. Making the swarm prefer the longer branch would undo a change that had been reported done. So the two are [merged](group-merge.md).
