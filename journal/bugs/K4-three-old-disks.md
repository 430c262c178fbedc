# Three old disks lost mail, and nobody was told

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** The three members that had saved a message went back to backups. The status was Healthy, and `fetch` exited 0 with no message and no word of a loss.

**Cause.** Nothing outside a swarm remembered how far its logs had got.

**Fix.** A shard's leader tells the directory its last committed entry, within a second of a change. Every directory node stores that. It comes back with the
[confirmation](K2-former-members-acknowledge.md) that members without watermarks need anyway, and a log that lacks the entry is not elected. The shard is then stranded.
The operator can still put the right disks back, or accept the loss, which tells its readers. A power cut loses no committed entry, so it is never taken for a loss.
`new-history` clears the record, since it gives up all later mail.

The record is not in the directory's log or in the map, where it would have made a new version every second.

**Cost.** One small frame a second from each node that leads a busy shard, and one fsync a second on each directory node. Three old disks now stop a shard until the operator acts.
What is left: mail of the last second before all three stopped, or from while the directory was down, is not in the record.
That cannot be known. Compare a run in which the three saved such mail and went back to backups with one in which it was never sent and they lost power: every node outside the three holds the same bytes, and so do they.
Only a record that each acknowledgment waited for would differ, and that would put the directory on every message's path, or be a fourth copy.

**Tests.** `a_restore_of_storage_alone_is_stranded_…` and `a_swarm_that_comes_back_short_of_what_the_directory_saw_is_stranded_and_its_readers_are_told`, in the simulator's schedules.
