# N4600: a returning node's hand-over could stand still for over a minute

Status: fixed

**Found** by a full run of CI on `0368a3a7`, at a load of 168. `known/second_returning_member_revives_expired_mail` waited 60 s for a returning member to mark all twelve of its set-aside logs.
It kept no node's log, and 400 more runs and 1,200 seeds with pauses all passed.

**Causes.** A reading of every wait in the hand-over found three that last a minute, and each was then shown in the simulator. None lost mail. Nothing shows which of them that one run met.

| fault | why it waited | seconds before | after |
|---|---|---|---|
| One member of the new swarm is down | A node with no copy guessed at the leader, in the map's order, and waited 4 s for each wrong guess. It forgot a right one after each parcel | 70 | 2.4 |
| One leader does not answer | Its log had 20 tries of 4 s before any other log had a turn. An answer that took over 4 s was thrown away, since each try had a new ticket | 102, for the other logs | 12 |
| The disk fails once | That log rested for 60 s | 61 | 1.6 |

The first is the usual case in a fleet, where a returning node is seldom given its old swarm. It could cost 4 s for each 128 KiB.

**Fix.** There is no guess any more. With no leader known, every member is asked at once, and whoever answers is asked next. A parcel keeps its ticket until it is answered.
A log gives way after 4 s without an answer, or 20 s once it has been read. One that fails rests for an eighth of the time that it has waited, from 2 s, as waiting posts already did.

**Cost.** While a shard has no leader, a parcel goes to every member four times a second, for up to 20 s. After that the parcels are empty.

**False leads.**

- `hand_over_discards_posts` and `late_member_discards_posts_after_restore` pass while they print that the logs were not marked. They look before the groups' records are back, when posts must wait and a mark would be the bug.
- By reading, the member cannot have had only eleven logs. The network counts as founded only once every founder has reported every copy.
- Pauses do not show it. In 261 more runs of the old program, most with nodes stopped at random for up to 1.5 s, the longest hand-over took 13 s.

**Tests.** The simulator's `schedules::hand_overs` has one for each row. All three fail without the fix.
