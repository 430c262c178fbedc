# Posting is not administering

## Problem
Only an admin could post to `all-staff` or call a roll, so a deputy had to be made one. Any admin can demote the others. A deputy who did so, and was later revoked, left the organisation with no way to reach its staff (N4009).
The registrar could also close a team, which no import could open again, and `staff list` showed teams that people had left (N4017).

## Options
| option | verdict |
|---|---|
| Admins' programs refuse to demote the registrar | The swarm obeys whoever has the admin secret, so an altered program still takes the group. Kept only for admins that 0.6.0 made |
| The swarm always obeys the founder's key too | The registrar would have to build a new tree without the usurper's keys, and posts that were saved meanwhile would be lost to newcomers. It also needs a rule in every member's check for forks |
| Let every member have the posting key, and let readers drop other authors | Any member could fill the mailbox |
| **Posters, and no other admin in a registrar's groups** | Nobody else ever has the secret. It removes a state: a team in other hands |

The cost is that a team's leader can no longer add guests, set its timer, or change its key after a sign-out. Posts then wait for the registrar, as they did in every team with no second admin.
`group admin add` makes a poster in those groups and says so, so that scripts for 0.6.0 still give a deputy what they wanted.

## How a poster gets the key
Each record seals the posting key to each poster's leaf key, which follows their sign-outs by itself. That is about 86 bytes for each poster in each change, and the slot has room for 32 beside 200 members' moves.
A lasting secret in the posters' leaves would cost nothing for each change, but ending one poster's place would rewrite all their leaves, and readers would still need the list.

A poster's place is a third right in the [merge](group-merge.md), beside membership and office. The first version of that left every poster out who was no admin: the merge took "lacks the last right" to mean "is no member".

A poster must test revoked addresses against the members, so a private announcement group gets a [roll](authors.md) with its first poster. `all-staff` does not: that would be 600 kB for each of 60,000 readers, and its registrar removes the revoked itself.
That first left a deputy's posts reaching a guest whom another organisation had revoked, and was written down as a limit. A second reader (a model) refused that. So the registrar adds a roll, in the next record, once the group has both a poster and a guest.

## A team's list
A poster in a team must see who is on its list and not in its group. Only the registrar knew that.

| option | verdict |
|---|---|
| The team's record lists the missing | At a launch that is the whole team, and it needs many slots under a key that keeps changing |
| Teams' names in the book | Every colleague would learn every team |
| **A 4-byte mark in the book, keyed by the team's mailbox** | Only the team's members can read it. It needs no new key, and is read from the stored book on demand, so no new table |

Writing marks for every row at the upgrade would make all staff fetch the whole book again, 5 MB each at 60,000. So only rows that a group does not account for are written then.

## The timer
A group's timer came with its admin's next post, so members disagreed if that admin stepped down or was removed first (N3226). It is now a change to the record. That admin's posts wait for the change, or a post could again bring a timer that the record never gets.
An admin whose device knows a later timer writes it, which covers both an upgrade and a lost record.
**Cost.** A thief who holds an admin's device sets the timer by the record too, and that is not undone when they are shut out. The group's log says who changed it.

## Tests
The module `posters` in the simulator's tests of staff, and `a_deputy_posts_and_calls_a_roll_…` on real processes.
