# N824: `ok-to-stop` counts a copy whose segment has just been deleted

Status: fixed

**Found by** a tester (a model), who was asked to break K15's fix.

**How it showed.** Asked at once, it said yes in two runs of three; after 1.5 s it did not. A damaged file that is swapped in with the same time of modification counts until the scrub.

**Cause.** The roll call's check passes over missing files, and goes by that time, which a program can set.

**Fix.** A missing file counts as changed, and the roll call checks the last segment too. The time is the inode's, which no program can set.

**Cost.** A `chmod` or a hard link has a segment read through, and its copy does not count meanwhile.

**Tests.** `a_copy_whose_old_segment_is_deleted_…`, in `swarmpost-replica`, and `regressions/operator/deleted_segment_counts`.
