# Before `new-history`, a later disk won an election and replaced newer mail

Status: fixed, but for one chance in thousands

**Found by** a directed test of the simulator, written for [N400](bug-N400-later-history-undoes-restore.md).

**How it showed.** Everything was restored, and mail was saved. One member then started on a later disk, whose log had been compacted, and the swarm lost power. That member was elected, and its snapshot replaced the new mail.

**Cause.** Its term was the highest, and its snapshot hid the entries that would have shown it to be from another line.

**Fix.** Members who may all have been restored already jump to a random term. A copy now records those jumps, as gaps in which it has no entry, and they outlive compaction. A peer's committed entry whose term is in a gap
contradicts the snapshot, so the later disk gets no vote and is set aside. A gap is a fact about committed entries, so no sound log is ever refused for one. A leader sends its gaps to a member that has taken its snapshot, and to one that passes its seat. The first alone missed a member that began empty.

Two other ways were rejected on paper. Terms taken from the clock would let one wrong clock pass the first term of a later history. Refusing every snapshot past the directory's record would lose mail when the directory had been down and two disks were old.

**Cost.** Version 4 of a log's state, up to about 600 bytes longer, and one more note. No write is added: a gap is recorded with the seat that follows it.

**Forgotten jumps.** A log knows nothing of a jump that is not among its last 32, that an earlier release compacted, or whose note was lost. If most voters' terms are from before what it knows, it is now not elected.
The others cannot go on by themselves, since two old disks and two members that were long away would look the same. So the shard waits, is not called stranded, and the report asks the operator to stop one side.
Keeping every jump was rejected on paper: the list is written with many a batch.

**An accepted loss.** A later disk also brings its map, and the sound members gave way to the history that this named. The directory now keeps the time at which it last heard of each shard's progress.
It takes no map from the fleet that gave a history up before that time. A member stops at such a map, as before, but keeps its log until the directory has shown that it has the map. The status asks for `new-history`, which resumes the shard with all its mail.
Having members ignore such a map was rejected on paper: three that return after a real loss would go on acknowledging.
It costs version 2 of the directory's `progress`, and survivors of an accepted loss are refilled only while a directory node can be reached. If the clock is wrong, the map is taken as before, or [a sound one is ignored](bug-N952-fast-clock-stops-restored-directory.md).

**Left.** The restored members may jump onto a term of that future, or within a smaller gap, which is one time in some thousands.

**Tests.** `a_later_disk_costs_no_mail_at_a_power_cut_…`, `a_later_disk_that_was_filled_from_a_snapshot_…`, `a_later_disk_that_has_been_through_many_power_cuts_…` and `a_later_disk_with_an_accepted_loss_…`, in the simulator's schedules.
`a_log_that_recorded_no_gaps_…` and `a_record_without_times_…` open the earlier formats.
