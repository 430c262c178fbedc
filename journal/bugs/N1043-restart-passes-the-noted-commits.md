# N1043: a restore that loses little passes the noted commits

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** Each worker had one message after the backup, and a status had seen it. After a restore of everything the status was Healthy, in two runs of two.

**Cause.** A gap in N944's fix. Only an index was noted, and the entries of the restart's own election passed it.

**Fix.** The status also notes each shard's last committed entry with its term, in `entries-seen`. The next status has the directory ask the members for those entries.
If the leader and most voters lack one, the shard has gone back, however far it has grown since. One member's word would not do, since a deposed leader may not know that it is.

**Cost.** One more request in each status and each look of the monitor, a frame to and from each storage node, and fsyncs in the operator's folder when a note changes.
Members of 0.3.0 do not answer, and are judged by the index as before. Once a log has been compacted past the entry, only the gaps among its terms can show the restore.

**Tests.** `the_status_sees_that_one_message_is_gone_…`, in the operator's tests, and `regressions/operator/restore_after_a_member_was_away`, with `--few`.
