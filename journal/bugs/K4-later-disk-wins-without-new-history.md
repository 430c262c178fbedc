# Before `new-history`, a later disk won an election and replaced newer mail

Status: fixed

**Found by** a directed test of the simulator, written for [N400](N400-later-history-undoes-restore.md).

**How it showed.** Everything was restored, and mail was saved. One member then started on a later disk, whose log had been compacted, and the swarm lost power. That member was elected, and its snapshot replaced the new mail.

**Cause.** Its term was the highest, and its snapshot hid the entries that would have shown it to be from another line.

**Fix.** Members who may all have been restored already jump to a random term. A copy now records those jumps, as gaps in which it has no entry, and they outlive compaction. A peer's committed entry whose term is in a gap
contradicts the snapshot, so the later disk gets no vote and is set aside. A gap is a fact about committed entries, so no sound log is ever refused for one. A leader sends its gaps to a member that has taken its snapshot, and to one that passes its seat. The first alone missed a member that began empty.

Two other ways were rejected on paper. Terms taken from the clock would let one wrong clock pass the first term of a later history. Refusing every snapshot past the directory's record would lose mail when the directory had been down and two disks were old.

**Cost.** Version 4 of a log's state, up to about 600 bytes longer, and one more note. No write is added: a gap is recorded with the seat that follows it.

**Forgotten jumps.** A log knows nothing of a jump that is not among its last 32 ([now 256](K20-shard-waits-for-the-operator.md)), that an earlier release compacted, or whose note was lost. If most voters' terms are from before what it knows, it is now not elected.
The others cannot go on by themselves, since two old disks and two members that were long away would look the same. So the shard waits, is not called stranded, and the report asks the operator to stop one side.
Keeping every jump was rejected on paper: the list is written with many a batch.

**An accepted loss.** A later disk also brings its map, and the sound members gave way to the history that this named. The directory now keeps the time at which it last heard of each shard's progress.
It takes no map from the fleet that gave a history up before that time. A member stops at such a map, as before, but keeps its log until the directory has shown that it has the map. The status asks for `new-history`, which resumes the shard with all its mail.
Having members ignore such a map was rejected on paper: three that return after a real loss would go on acknowledging.
It costs version 2 of the directory's `progress`, and survivors of an accepted loss are refilled only while a directory node can be reached. If the clock is wrong, the map is taken as before, or [a sound one is ignored](N952-fast-clock-stops-restored-directory.md).

**The same term.** The restored members could still jump onto a term of that future, one time in some thousands. An index and a term then named two entries. With every jump forced to one size, the later disk passed for a match.

| option | outcome |
|---|---|
| Jumps of 40 bits | On paper. A later history's terms begin 24 bits further for each second that has passed, so they would no longer be above all earlier ones |
| Compare members' incarnations | On paper. A later incarnation in the other log is also what an old disk sees |
| Check the directory's record of epochs | On paper. A copy knows its epochs only once it has applied its log, which is after the election |
| Copies show each other their jumps, each with a mark | Chosen |

The mark is four bytes of the hash of the term's second entry, which after a restore holds the leader's random nonce. Two logs are of different lines if one has a jump that begins or ends within a gap of the other's, or if they mark one term differently.
Both lines leave the backup by a jump, so they pass for one only if term and mark both match: once in 2^47. A future that never jumped, from a backup of running nodes, would have to hold 8,192 elections to reach the least jump.
Only facts that both logs have recorded are compared, so a short or missing list condemns nobody.

The note goes ahead of the answer to a process's first note, so a candidate has it before the ballot. It has a frame of its own, which earlier releases drop. It costs version 5 of a log's state, and one note for each pair of copies at each reconnection.
A jump that an earlier release has compacted has no mark. Against such a disk only the very same term passes, once in 57,000.

**Tests.** `a_later_disk_costs_no_entry_though_the_restored_members_jump_to_its_very_term`, in `swarmpost-replica`, fails without the marks. `a_later_disk_costs_no_mail_at_a_power_cut_…`, `a_later_disk_that_was_filled_from_a_snapshot_…`, `a_later_disk_that_has_been_through_many_power_cuts_…` and `a_later_disk_with_an_accepted_loss_…`, in the simulator's schedules.
`a_log_that_recorded_no_gaps_…` and `a_record_without_times_…` open the earlier formats.
