# Proving a fetch without the leader

**Built, and not in the product.** The code, its tests, four teeth and the docs are in [headcounts.patch](headcounts.patch).

## The problem

A fetch's first page needs proof that its member has all that was saved before the request came. That is a read index: a round trip to the leader, and one
from there to a majority. Readers of one shard share it, but those of a node's other shards share nothing.

## The design

A node asks for all its shards together, at most every 20 ms. For each, it asks the nearest majority of voters and one more where their logs end.
If an entry is under way, a voter is ahead, or the answers are late, it asks the leader as before. No frame is new: the question is `AskLast` with its top bit set,
which 0.4.0 answers with its next pulse.

## Why it is safe

Take a fetch that came at or before the moment T at which the question was sent, and the asker's commit index I.

1. An entry that was saved before T is on a majority of some configuration. If it is past I, so is the first such entry, which the configuration at I committed.
2. A majority of that configuration has answered that very question, so after T, that their logs end at or before I. The two majorities share a voter.
3. That voter is current by the asker's incarnations, so it has forgotten nothing and has no recorded twin. It would have shown the entry.

So nothing past I was saved before T, and the page waits until I is applied. No clock is compared with another.
Each step has a tooth, and each tooth's test was seen to fail.

A read index also makes the leader send commit notices promptly, and a headcount does not. An earlier prototype filed it among the read indexes, which would have let a later
"that is the end" skip the look at uncommitted mail. Here it counts as the voters' word, and lapses with the leader as that does.

## Figures

Six members, 40 ms each way, on the replicas' simulated network. Frames are those above the same sends with no fetches.

| fetches and sends a second, shards | frames for a fetch | mean wait, ms |
|---|---|---|
| 25, 8, 14 | 19.4 → 11.1 | 142 → 82 |
| 150, 8, 14 | 13.7 → 8.5 | 143 → 89 |
| 1,000, 8, 14 | 10.6 → 3.1 | 142 → 96 |
| 1,000, 1, 1 | 1.2 → **2.4** | 161 → 99 |
| 1,000, 200, 1 | 1.1 → 1.1 | 161 → 158 |

The floor is one round trip, 80 ms, and six frames for each round. A hot shard's frames rise, since the old way allowed eight open requests, which at this distance is a slower pace.
The figures include a second change, not timed alone: a frame that only has notes for readers no longer drags an empty one with it.

The first 200 random seeds of the simulator pass with it.

## Why it is not in

It changes the order of events in every simulated story. Of the first 450 tests of the simulator, the member, the relay and the directory, seven then failed. The rest were not run.

| test | what is known |
|---|---|
| `a_name_that_the_worker_took_from_a_group_…` | It asks for "team-2", which a second device may list first. It fails on 3 of 12 other seeds without the patch. The patch replaces it |
| `a_member_whom_both_lines_added_…` | The newcomer ends with the wrong admin. It fails on 7 of 12 other seeds without the patch, so that is a bug of its own |
| `random_stories_shut_out_…`, seed 4 | Not traced. It passes without the patch |
| `the_dummy_of_a_long_text_…` | A head and a part pass the guard in the other order. Not traced. It passes without the patch |
| `a_guard_that_loses_power_…` | A mean of 2.305 s against a limit of 2.3. It passes without the patch |
| `five_hundred_texts_take_no_longer_…` | 6.65 s against 6.5. It passes without the patch |
| `the_newest_and_live_mail_…_on_a_satellite` | Not traced |

The last three may be chance, or the wait for the next tick after a late headcount. Each must be traced before this lands.
