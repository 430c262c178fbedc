# A restored device had no groups after its swarm's loss

Status: fixed, but for a limit

**Found by** an earlier issue and the documents' caveats. The worker's list and their invitation were both lost, and a device that was restored from
the phrase never got the group's posts.

**Cause.** An answered invitation was never repeated.

**Fix.** When an admin's device vouches for a group after a loss, it invites every member again. That costs each admin one notice for each member,
behind all mail.

**Test.** `losses::a_device_that_is_restored_after_its_list_was_lost_is_invited_again` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `known/k14_restored_device_has_no_groups`.

**The rest.** If the shard of the list alone had a loss, no admin heard of it, and the worker had to be added again. The entries now have a spare copy in another
mailbox. If both are gone, as after a restore of everything, the first `sync` of a restored device that finds no group exits 3 and says why. **Cost:** a second
write for each change of seats, and a second read after a restore. Somebody who never had a group gets that exit once too.
`losses::a_restored_device_finds_its_group_though_…` and `losses::a_device_whose_list_and_seat_were_both_lost_…` show these.

**Two gaps in that.** Only `sync` gave the warning; the first `fetch` now gives it too, as a `note` (`remembering::a_device_that_finds_no_group_…`). And a home from 0.3.0 that only sent
wrote no spare, though a `fetch` or a `sync` did. The list is now owed until it has one (`losses::a_home_from_before_the_spare_list_…`). Both tests were seen to fail without the fix.

**Mirrors** have since replaced the spare and its tests. The spare's mailbox was in the list's own swarm for half of the workers in a network of two. [Mirrors](../decisions/groups/mirrors.md) never are, and they keep the names too:
`mirrors::a_restored_device_has_its_groups_and_names_…`.

**Left.** The list's swarm and both mirrors' can be lost together with the worker's last device. Nothing that the phrase can find then names the group, and an admin must invite them again.
`standing::open_k14_…` shows that, and is expected to fail.

That is a limit. The group's record still has a leaf for them, but no swarm may learn whose a leaf is, so nothing can look it up by the phrase. Only an admin's device can link the two. The restored device says that groups may be missing.

**Why no fix is possible without an admin.** In `standing::open_k14_…` the member was added after the backup. Once every node is restored and their device is gone, no disk that the phrase can reach has ever held anything about that membership.
In the other test only the three copies of the list are lost. A fourth copy, or a mark in the group's record that the phrase finds, is one more place that the same test can lose. A mark would also have to be sought in every group's record, or else link a member's groups for the swarm.

A second developer (a model) checked that proof against both tests. The first takes its backup before the member is added, so the restored nodes hold the same bytes whether or not they ever were. The second answers every request for the list from an empty swarm, and allows no other request. So no change to a device or a node can pass either, and none was tried in code.
