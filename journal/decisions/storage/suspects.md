# Counting members whose disks may be old

## Problem
Raft assumes that a disk never forgets. An earlier study lost 50 committed entries to one restored disk, and model-checked the rule that
we use: suspects, barriers, and "silent voters + 2 < majority". Its model left out snapshots, damage, reads and the real library. These
are the choices made in those gaps. They were reasoned; the tests named hold each one. Barriers have since become
[seats](fencing.md), and a diverged copy is set aside where it used to halt.

## Choices
- **Founders are suspects.** A founding order may be repeated, and to a wiped node it looks new. Starting as current would make that an
  empty log with a full vote. The price is that a first election needs every founder running.
  (`a_founding_order_repeated_after_a_wipe_loses_nothing`)
- **An empty member votes without writing anything.** It has no log to write to, and the rule already counts it as a disk that forgets.
- **Only known-bad disks are excused from answering.** It is tempting to excuse any member that answers heartbeats but lacks the entry.
  With seven voters it could still elect someone else. (`a_member_that_answers_but_lacks_the_entry_is_silent_among_seven`)
- **A third known-bad disk counts against the rule**, so three wiped members wait for the operator and do not elect whoever is left.
- **The old member decides when to delete**, by asking the new voters what they have fsynced. A leader that told it instead would have
  to remember removed members across elections, and a copy restored a year later needs the asking anyway.
- **Holding the map's configuration is enough to campaign**, without knowing that it is committed. The one node that knew may be wiped.
- **A configuration records the plan version that it follows.** An empty shard moves in milliseconds, faster than a map spreads, and its
  new leader would move it back. (`a_new_leader_that_has_not_heard_of_the_move_does_not_undo_it`)

## What the random test found
It runs two groups on ten nodes through kills, power cuts, rollbacks, wipes, bit flips, full disks, failed fsyncs, partitions, lost and
late frames, compactions and moves, with at most two bad disks between healings. No seed lost or changed a committed entry. Three kinds
of stall turned up, all from damage:

| seeds | stall | fix |
|---|---|---|
| 2 of the first 60 | a member could not get past a damaged entry that its peers had compacted | it adopts a peer's snapshot |
| 1 in 2,500 | the longest log had a damaged entry that nobody else held, so it could neither lead nor vote for another | after three seconds it votes as a bad disk |
| 1 in 8,400 | the same; the first fix overlooked only entries from the damage on, and whole ones before it still made it refuse | it overlooks all past its commit index |

Cutting that tail would have been simpler. But the entry might be committed, and a vote that is counted as a bad disk's needs no such guess.

## Do the tests bite?
Twenty-one safeguards were switched off in turn. Four of the first twenty broke no directed test: the campaign's random number, skipping
old configurations after a snapshot, inferring a commit from two logged changes, and refusing a candidate older than one's configuration.
Each has a test now that fails without it.

## What a reading found
Reading the code against the rules found six faults that no seed had. Each was first shown by a test in `tests/late.rs`.

| schedule | harm | fix |
|---|---|---|
| a note from before a rollback arrives after the member has answered as a suspect | a deposed leader took it for current, and replaced a committed entry | "current" before the barrier voids what the member has acknowledged |
| a leader compacts past a configuration whose recording is still being fsynced | a member sent that snapshot never learned the configuration | a snapshot brings the recorded one, not the one in force |
| a move is reversed, and the old members are made voters before they hear that they are back | all five deleted their copies, and the group waited for the operator | a learner must hold the configuration in force |
| a suspended candidate reads its votes before it runs its timer | votes a minute old elected it | the count checks the deadline |
| a deposed leader's uncommitted entry differs from a committed one | a sound copy halted | it halts only if that entry is committed too |
| one group's copy goes unanswered by a live node | its frames filled the shared window, and no other group could be copied there | they lapse after three seconds |
