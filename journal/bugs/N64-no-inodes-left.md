# The status was Healthy with no inodes left

Status: fixed

**Found by** the tester of field use (a model), by hand.

**Cause.** Free space counted blocks alone.

**Fix.** Each free inode stands for at most 16 MiB, so a disk is short below sixty and full at none.

**Test.** `a_disk_with_no_inode_left_has_no_room` in `swarmpost-disk` checks the rule, on given figures.
