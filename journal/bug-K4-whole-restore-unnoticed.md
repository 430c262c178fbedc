# A restore of every node, with no command, goes unnoticed

Status: partly fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** Every node was started on a backup. The status was Healthy, and `fetch` exited 0 without the later message.

**Cause.** Nothing in the network is newer than the backup.

**Fix.** `network status` keeps the highest version of the map that it has shown, in the operator's folder. If the network falls below that, or below the map kept there, the status is Degraded and asks for `new-history`.
It does the same for [each shard's commits](bug-N944-relays-outlive-a-restore.md).
A swarm that is short of what the restored directory had heard [is stranded](bug-K4-three-old-disks.md).

**If no status has seen a later map or later mail, no fix is possible.** Take two runs. In one, the nodes stop, are backed up, reboot and start. In the other they stop, are backed up, run,
save a message, and are restored. Every byte that the nodes, the operator's folder and the reader hold is the same in both, and only wall clocks could differ, as they do after any outage.
Whatever calls the second a loss calls the first one too. The sender knows, but has nothing signed to show, and a worker's word could be invented.
A worker who holds a later map has such evidence, and is not yet told by it. Its guard may only be behind, so the worker would have to hand the map to the directory. That was not tried.

**"No fix is possible" was wrong,** since the sender can be given something to show. [Its device now sends the mail again](healing.md), and proves the loss with a stub. What is left needs a sender who never returns.

One member's later disk costs no mail, [before](bug-K4-later-disk-wins-without-new-history.md) `new-history` or [after](bug-N400-later-history-undoes-restore.md).

**Test.** `the_status_tells_a_restore_of_everything_from_a_restart_if_it_has_seen_a_later_map`, in the operator's tests. `known/k4b_whole_restore_unnoticed` has no evidence but the sender's.
