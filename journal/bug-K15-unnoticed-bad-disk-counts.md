# `ok-to-stop` counted a member whose disk had hung, or whose file had been overwritten

Status: partly fixed

**Known** from the documents' caveats.

**Cause.** An idle disk is written every 2 s, and called hung after 5 more. Old segments are read only by the scrub.

**Fix.** The operator's roll call has each storage and directory node fsync a small file. One that has not finished in 2 s is not ready, and `ok-to-stop` counts no copy on a node that is not ready. Nodes of 0.3.0 ignore the request, and count as before.

**Cost.** One fsync on each such node for every status, and three more control messages.

**Test.** `a_member_whose_idle_disk_has_just_hung_is_not_counted_on`, in `swarmpost-sim/tests/directory_recovery.rs`.

**Left.** Bytes that are overwritten in an old segment are still found only when they are read or scrubbed. To know sooner, each question would have to read every disk of the swarm whole; that was not tried. `regressions/known/k15_overwritten_segment_counts.py` shows it.
