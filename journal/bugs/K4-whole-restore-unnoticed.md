# A restore of every node, with no command, goes unnoticed

Status: fixed as far as it can be

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** Every node was started on a backup. The status was Healthy, and `fetch` exited 0 without the later message.

**Cause.** Nothing in the network is newer than the backup.

**Fix.** `network status` keeps the highest version of the map that it has shown, in the operator's folder. If the network falls below that, or below the map kept there, the status is Degraded and asks for `new-history`.
It does the same for [each shard's commits](N944-relays-outlive-a-restore.md).
A swarm that is short of what the restored directory had heard [is stranded](K4-three-old-disks.md).

**If no status has seen a later map or later mail, no fix is possible.** Take two runs. In one, the nodes stop, are backed up, reboot and start. In the other they stop, are backed up, run,
save a message, and are restored. Every byte that the nodes, the operator's folder and the reader hold is the same in both, and only wall clocks could differ, as they do after any outage.
Whatever calls the second a loss calls the first one too. The sender knows, but has nothing signed to show, and a worker's word could be invented.

**"No fix is possible" was wrong,** since the sender can be given something to show. [Its device now sends the mail again](../decisions/device/healing.md), and proves the loss with a stub. What is left needs a sender who never returns.

**Two more kinds of evidence** were then put to use, since a member who had seen no lost mail could still post to somebody whose removal was lost.

- *A proof in another shard.* If a proven loss began with most shards' epochs, each of those tells its readers too, and its groups wait for their admins. So the first sender of any lost mail protects the whole network.
  It costs a warning in shards that lost nothing, as `new-history` does. Three old disks within an hour of a whole power cut would be taken for a restore.
- *A later map.* A shard has the newest map when it begins an epoch. So an unknown epoch, from a member whose map is older than one that the device has had for two minutes, shows that the network has gone back. The device then holds its own posts.
  That works until the restored network's versions have caught up. Handing the map to the directory would protect others too, and was not built.

| rejected on paper | why |
|---|---|
| Hold every group's posts after each start of the whole network | Every power cut would stop all groups until their admins connected |
| Have nodes notice that their files are copies, by inode and time of birth | It misses a restored disk image. A move to new machines would be called a loss, and stop all groups |

**A fire after the restore.** A device with a lost map ignored the restored network's lower versions. So it never learned of a burnt swarm's new members, and sent nothing again.
An accepted loss now skips 100,000 versions. That would have hidden the lost map, so the map lists the skip, and a device whose version falls in it holds its posts as above.
Letting a device go back to a lower version was rejected on paper, since a guard could then replay an old map. The skip has a cost: after a restore from before it, devices ignore every map until `new-history`, which the status asks for.
`a_sender_whose_map_is_of_a_lost_future_heals_a_swarm_…` was expected to fail, and now passes.

**What is left** is the time until a device or a folder with some evidence connects. `open_k4_…` shows it, and is expected to fail.

One member's later disk costs no mail, [before](K4-later-disk-wins-without-new-history.md) `new-history` or [after](N400-later-history-undoes-restore.md).

**Test.** `the_status_tells_a_restore_of_everything_from_a_restart_if_it_has_seen_a_later_map`, in the operator's tests. `known/k4b_whole_restore_unnoticed` has no evidence but the sender's.
`a_restore_that_a_stranger_proves_to_another_shard_…` and `a_member_who_holds_a_lost_map_…` are in the simulator's group tests.

**In 0.7.0.** A restore from files now [serves nothing until the operator has spoken](../decisions/directory/a-copy-is-no-witness.md). Images of the disks still look like a power cut.
