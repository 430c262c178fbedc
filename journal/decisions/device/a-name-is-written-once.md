# A name is written once

## The problem

A worker could give "Driver" to a second address. Any device that was behind then sent to the first. 0.6.0 answered with a check before each send by a name, and with flags so that the check would not show who was sending. The checks had eleven bug entries of their own. Four stayed open: N1820, N2661, N2782 and N2901. Two had proofs that no check could end them, and both proofs assumed that names move.

## Options

| | wrong recipient | cost of a send by a name |
|---|---|---|
| Check on devices that know of another, as in 0.6.0 | On a device that has not heard of the other, with no link, or after a restore of every node | One round trip, and a wait while that swarm is down |
| Check on every device ([measured](../../bugs/N1820-backup-sends-to-former-address.md)) | After a restore of every node | 14.3 kB instead of 7.5, and 0.77 s instead of 0.22 |
| Bind a conversation to its address | A command still types a name | None |
| **Never give a name twice** | None. A device that is behind can write to a removed contact, under that person's own name | None |

## The design

- A choice is refused if the name has a claim by another owner, or is a colleague's. That holds for groups too, even closed ones: one rule has no cases to get wrong.
- A device that is behind cannot know of every claim. So a name with two owners is nobody's, and both get numbers. Before, a rival's removal let the other owner have the name.
- Lists from earlier releases have names with several owners, whose last must keep them. Those look just like a removal on one device and a first use on another. A bit in the claim's version tells them apart, so the list's format is the same. A fact that "fixes" each holder at the upgrade was the other way, but two devices could then fix different ones.
- An upgraded store reads the list once, and all that it would send waits for that. Refusing names until then was simpler, but would stop a worker from writing offline.

## Costs

- A contact's new address needs a new name, and so does a group that is made again. A mistyped address spends a name too.
- Two devices that first use one name apart lose it for good.
- One read of the list after the upgrade. Mail waits while that swarm is down.
- The programs lost 786 lines and gained 268. Flags, checks, three kinds of task, a delay in the engine, a trial in the lab and five scripts went.

## Tests

`account::under_random_edits_merges_and_restores_…` checks on three devices that a name never leads to a second address, on a device or on the list. It fails at its second seed if a removed name may be chosen again. `behind::mail_by_a_name_reads_nothing_first_…` checks the cost. `device/name_moved_before_the_upgrade` and `name_moved_on_an_unknown_device` begin on 0.6.0. Without the one read, the first sends a message and a group's key to the former address. That read caused [N4265](../../bugs/N4265-first-sync-after-upgrade-and-loss-hangs.md).

## Limits

- A move that was made on 0.6.0 reaches the list only when its device syncs. Until then others use the former address, as they did before. So the changelog says to sync first.
- A device that has yet to hear of a colleague can give their name to a contact. The worker's other devices lead to the colleague until they sync. Colleagues' names are not on the list, so no device can know better.
