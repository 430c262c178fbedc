# `ok-to-stop` counted a member whose disk had hung, or whose file had been overwritten

Status: fixed, but for damage that cannot be known without reading it

**Known** from the documents' caveats.

**Cause.** An idle disk is written every 2 s, and called hung after 5 more. Old segments are read only by the scrub.

**Fix.** The operator's roll call has each storage and directory node fsync a small file. One that has not finished in 2 s is not ready, and `ok-to-stop` counts no copy on a node that is not ready. Nodes of 0.3.0 ignore the request, and count as before.

**Cost.** One fsync on each such node for every status, and three more control messages.

**Test.** `a_member_whose_idle_disk_has_just_hung_is_not_counted_on`, in `swarmpost-sim/tests/directory_recovery.rs`.

**Overwritten files.** A copy counted even while it knew of damage, and it knew only once it had read it. Now it is reported as catching up while it is being mended. The log keeps each segment's time of change,
and looks before each write to it, every 8 s, and at each roll call. A segment that another program has touched is read through first. Damage that no peer has mended in 10 s counts no longer, or one entry that was bad everywhere would stop every restart.
It costs two `stat` calls a write, and one for each segment at those looks. Sampling entries at random was rejected on paper: it costs seeks all day, and proves nothing.

The tests are `a_copy_that_another_program_has_written_to_…` in `swarmpost-replica`, and `regressions/known/k15_overwritten_segment_counts`. That script took the log for sound only if the segment's bytes were, but mended entries
go in files of their own. It now asks at once and again, and a yes is right only when all the entries have been mended.

**What cannot be known.** A medium that changes bytes by itself changes nothing else. Take two nodes that differ in one such byte: until it is read, all that they can observe is the same. Reading a member's 27 GB takes minutes, and it could
rot behind the reader, who may also be served by the page cache. The scrub bounds that time, and the metric `replica_scrub_age_seconds` reports the bound.
So it is a limit, and the manual says what the two answers rest on. Acting on them loses nothing. A stop deletes no copy, a damaged entry is never served, and [none is given up unasked](K21-damaged-everywhere.md).
`silent_damage_in_every_copy_that_runs_…` tries the worst case: the entry waits until the stopped members return. `open_k15_…` flips a bit in an old segment, and is expected to fail.

**Reading everything at each roll call** was tried. `open_k15_…` then passed. But each question began the reading again, so sound copies did not count either, and `a_member_whose_idle_disk_…` failed: a stop was refused for want of a majority.
Trusting a recent reading instead is what the scrub already does.

**While the node is stopped.** A segment's table is written after its last entry. So at a start, a segment that has changed later than its table, or that follows a missing one, is read through before the copy counts.
A `chown` or a restore can have sound segments read too, at 4 MiB a second for each shard. The test is `a_copy_whose_old_segment_is_deleted_or_was_spoilt_…`. The script's control again asks only once.
