# The Raft library, and how much of it is used

## Problem
Consensus has to come from a library, replay from a seed, cost almost nothing for each of 240 idle shards, and let us refuse to count
a member whose disk may be old. No library does the last by itself.

## Options
The figures are from an earlier study, not measured again here.

| | `raft` 0.7 | `openraft` 0.10 |
|---|---|---|
| model | no I/O, no tasks | async tasks |
| idle replica | 5 KB, 8 µs of CPU a second | 70 KB, 93 µs |
| CPU for an entry on five nodes, 1 / 64 in flight | 7.9 / 2.5 µs | 84 / 3.2 µs |
| upkeep | no release since 2023; protobuf 2 has an advisory | active |
| a rolled-back voter | loses committed entries | the same |

`raft` won on the first two rows; only it was built. Its version is pinned, and protobuf never sees a peer's bytes: notes are our own
postcard types, range-checked, and turned into the library's messages in memory.

## `Raft`, not `RawNode`
The usual entry is `RawNode` and its `Ready` loop. Reading its source ruled that out: `ready()` reads committed entries from storage and
panics if the read fails, so one damaged record would stop the node. We drive the inner `Raft` type, which is public.

| the library does | we do |
|---|---|
| log matching, conflicts, flow control, terms, pre-vote and vote rules, joint configurations, read-index rounds | timers, the commit index, the counting of votes, snapshots and copies, handover |

The right column is larger than planned, and is the real cost of this choice. It leans on public fields (`raft_log.committed`,
`leader_id`, each member's progress) and on `campaign`, which is public but undocumented. An upgrade means reading the diff.

- **The commit index.** The plan was to hold back suspects' acknowledgments. But the same message opens the flow-control window, so a
  suspect far behind could not have caught up. The library sees every acknowledgment; whatever it then does to a leader's commit
  index is put back, and `advance_commit` moves it under the stricter rule. Votes *are* held back.
- **Storage shows only recent entries.** Anything older reads as "temporarily unavailable", and our copier takes over. So no disk
  error can reach the library, and pacing has one place.
- **Heartbeats carry a commit index with its term.** The study's guard was to zero the index for a member known to be recovering. The
  leader does not know that until the member has answered, and an old disk can hold a *different* entry at that index.
- **Configurations are logged whole**, and the library's tracker is rebuilt from each. Opening, applying and the operator's override
  share that path, and there are no differences to replay over the wrong base.
- **It is never ticked**, so its `thread_rng` timeouts decide nothing (`a_seed_replays_exactly`).

## What went wrong
The copier pauses the library's sending by marking a member as waiting for snapshot `u64::MAX`. The library adds one to that, so every
move panicked in debug builds until it became `u64::MAX - 1`.

## Cost
In a five-second profile of one saturated swarm with 2 KiB sends, functions of this crate and the library had 1.5% of all nodes' samples,
not counting the allocation and copying that they cause. X25519 had over a quarter. The machine was busy with other work.
