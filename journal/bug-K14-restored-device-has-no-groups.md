# A restored device had no groups after its swarm's loss

Status: partly fixed

**Found by** an earlier issue and the documents' caveats. The worker's list and their invitation were both lost, and a device that was restored from
the phrase never got the group's posts.

**Cause.** An answered invitation was never repeated.

**Fix.** When an admin's device vouches for a group after a loss, it invites every member again. That costs each admin one notice for each member,
behind all mail.

**Test.** `losses::a_device_that_is_restored_after_its_list_was_lost_is_invited_again` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `known/k14_restored_device_has_no_groups`.

**Left.** If the shard of a worker's list alone has a loss, no admin hears of it. The list then comes back only from another device of the worker's,
or by `group add`. A device cannot tell a lost list from none, so its `sync` exits 0, with the general warning of a loss.

`losses::open_k14_…`, in the simulator's tests of groups, shows what is open, and is expected to fail.
