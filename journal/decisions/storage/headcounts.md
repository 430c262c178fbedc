# Proving a fetch without the leader

## The problem

A fetch's first page needs proof that its member has all that was saved before the request came. That is a read index: a round trip to the leader, and one
from there to a majority. Readers of one shard share it, but those of a node's other shards share nothing.

## The design

A node asks for all its shards together, half a round trip apart or 20 ms at most. For each, it asks the nearest majority of voters to name their last entries.
If it has those too, a reader passes whatever in them is for other mailboxes. It asks the leader only if an entry that the reader wants is undecided, if over eight are under way, or if the answers are late.
Late answers still count, since in a storm the leader's two round trips are later still. No frame is new: the question is `AskLast` with its top bit set, which 0.4.0 answers with its next pulse.

## Why it is safe

Take a fetch that came at or before the moment T at which the question was sent, and the asker's commit index I.

1. An entry that was saved before T is on a majority of some configuration. If it is past I, so is the first such entry, which the configuration at I committed.
2. A majority of that configuration has answered that very question, so after T, that their logs end at or before I, or at an entry that the asker has too. The two majorities share a voter.
3. That voter is current by the asker's incarnations, so it has forgotten nothing and has no recorded twin. It would have shown the entry.

So that entry is in the asker's log. No change of voters is there past I, so the same holds for the next, and all that was saved before T lies at or before the highest answer.
The page waits until each entry up to there is applied, or is plainly no business of its reader's. No clock is compared with another. Six teeth guard the steps.

A read index also makes the leader send commit notices promptly, and a headcount does not. An earlier prototype filed it among the read indexes, which would have let a later
"that is the end" skip the look at uncommitted mail. Here it counts as the voters' word, and lapses with the leader as that does.

## Figures

Six members, 40 ms each way, on the replicas' simulated network. Frames are those above the same sends with no fetches.

| fetches and sends a second, shards | frames for a fetch: the leader; first design; now | mean wait, ms |
|---|---|---|
| 25, 8, 14 | 19.4; 11.1; 8.8 | 142; 82; 80 |
| 150, 8, 14 | 13.7; 8.5; 6.4 | 143; 89; 84 |
| 1,000, 8, 14 | 10.6; 3.1; 1.9 | 142; 96; 90 |
| 1,000, 1, 1 | 1.2; 2.4; **1.9** | 161; 99; 89 |
| 1,000, 200, 1 | 1.1; 1.1; 1.1 | 161; 158; 161 |

The floor is one round trip, 80 ms, and six frames for each round. A hot shard's frames rise, since the old way allowed eight open requests, which at this distance is a slower pace.
The figures include a second change, not timed alone: a frame that only has notes for readers no longer drags an empty one with it.

## What lost

| option | why |
|---|---|
| The first design: ask one voter more, and ask the leader whenever any entry is under way | The spare costs two frames of eight. A commit notice may wait 375 ms, so at the fleet's rate about a quarter of fetches would go to the leader, by arithmetic |
| Headcounts beside up to 16 entries under way | With 200 sends a second, 2.05 frames and 169 ms: they mostly failed, and the leader was asked too |
| Three voters of six, which meet any four | Four frames, not six. But two clones, or a clone and a node declared lost, could commit unseen, which the leader's round excluded. Not built |
| Leases | No frames. But a paused virtual machine would outlive its lease unawares, and each send would wait for the farthest member. Not built |

## The tests that it failed

The simulator has one stream of random numbers, so fewer frames make every story another. The first design failed seven tests, and this one five. No fault of the proof was found.

| test | finding |
|---|---|
| the staff story, seed 4 | **A real loss.** A reinstated person's invitation overtook the lifting of their lock, was refused, and was deleted. Further seeds showed a second bug, a false proof of loss after two restores. Both are fixed |
| a member whom both lines added | A bug of its own, since fixed |
| an invitation that nobody stands for | Its set-up was a race, lost on 10 of 12 other seeds without headcounts. It is now certain |
| a name taken from a group | It asked for "team-2", which a second device may list first, and failed on 3 of 12 other seeds. It was replaced |
| guards given up; files across cut flows; a stranger's urgent mail | [Luck](../link/limits-and-luck.md#three-more-met-by-headcounts) |
| three limits on a satellite, a slow download's bytes, and the order of a dummy's head and part | Each failed with one version of the change and passed with the next. They were not traced further |
