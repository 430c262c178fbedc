# Before `new-history`, a later disk won an election and replaced newer mail

Status: partly fixed

**Found by** a directed test of the simulator, written for [N400](bug-N400-later-history-undoes-restore.md).

**How it showed.** Everything was restored, and mail was saved. One member then started on a later disk, whose log had been compacted, and the swarm lost power. That member was elected, and its snapshot replaced the new mail.

**Cause.** Its term was the highest, and its snapshot hid the entries that would have shown it to be from another line.

**Fix.** Members who may all have been restored already jump to a random term. A copy now records those jumps, as gaps in which it has no entry, and they outlive compaction. A peer's committed entry whose term is in a gap
contradicts the snapshot, so the later disk gets no vote and is set aside. A gap is a fact about committed entries, so no sound log is ever refused for one. A leader sends its gaps to a member that has taken its snapshot, and to one that passes its seat. The first alone missed a member that began empty.

Two other ways were rejected on paper. Terms taken from the clock would let one wrong clock pass the first term of a later history. Refusing every snapshot past the directory's record would lose mail when the directory had been down and two disks were old.

**Cost.** Version 4 of a log's state, up to about 600 bytes longer, and one more note. No write is added: a gap is recorded with the seat that follows it.

**Left.** Nothing is known of a jump that is not among the last 32, that was compacted by an earlier release, or whose note was lost on its way to a refilled member. The same holds if the restored members jump onto a term of that future, or within a smaller gap, which is one time in some thousands.

**Tests.** `a_later_disk_costs_no_mail_at_a_power_cut_…`, which was expected to fail before, and `a_later_disk_that_was_filled_from_a_snapshot_…`, in the simulator's schedules. `a_log_that_recorded_no_gaps_…` opens version 3. `open_k4_…` shows what is left, and is expected to fail.
