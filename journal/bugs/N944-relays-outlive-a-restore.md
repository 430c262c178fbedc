# N944: a restore of the directory and storage went unnoticed, since the relays had kept the map

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** The status went by the map alone, and the directory's record of commits had gone back too.

**Fix.** The status also notes each shard's last committed index, from shards whose voters are all current. A lower one, asked for twice, is a restore, and the status asks for `new-history`.
That also notices [a restore of everything](K4-whole-restore-unnoticed.md) with no change of the map. It costs one more request and a small file.

**What cannot be known.** The directory sees that it was restored, but not that storage was: members that were only off since the backup hold the same bytes.
An index says nothing once the restored shard has passed it, so [the members are asked for the entry](N1043-restart-passes-the-noted-commits.md) too.

**Tests.** `the_status_sees_that_mail_is_gone_…`, in the operator's tests, and `regressions/operator/relays_outlive_a_restore`.
`regressions/operator/relays_outlive_an_unseen_restore` has no evidence but the sender's, whose device [heals it](../decisions/device/healing.md).
