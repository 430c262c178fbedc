# N6384: one full disk refused its shards' mail until it had handed them over

Status: fixed

**Found by** a tester of the fixes (a model).

**How it showed.** With 960 shards on slow disks, one member's disk filled. For 12 s and more, most batches exited with 4 and blamed full disks, though four had room. It came from the new [slots](../decisions/storage/slots.md), though some batches failed before those too.

**Cause.** Each hand-over held its slot for 10 s, as in [N6380](N6380-hung-disk-keeps-its-shards.md), and requests were refused meanwhile.

**Fix.** The same as for N6380: the slot is given back once the new leader is heard.

**Test.** `many_shards::so_does_one_whose_disk_is_full`, which was not run without the fix. In `regressions/trials/fixes/one_full_disk_refuses_mail`, none of 80 batches now failed.
