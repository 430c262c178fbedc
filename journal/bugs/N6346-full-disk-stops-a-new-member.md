# N6346: one full disk keeps a new member from getting its shards

Status: open

**Found by** the tester of growth (a model).

**How it showed.** One of six members had a full disk, and a seventh joined. It got 29 of its 240 shards. The status went on calling those 29 moving, and the rest queued.

**Cause,** from reading. Mail makes the full member a learner in its shard. `has_arrived`, in `moves.rs`, takes any running learner for a move that has not ended, so such shards fill the lane. A retirement or a replacement should stall in the same way.

**Fix to try.** Leave out a learner whose disk is full, unless the move is to that learner. The fix for [N6342](N6342-one-cut-link-stops-every-move.md) would free the lane too. No fix has been tried.

**Test.** `regressions/trials/growth/one_full_disk_stops_a_new_member` shows it.
