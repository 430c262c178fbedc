# N824: `ok-to-stop` counts a copy whose segment has just been deleted

Status: open

**Found by** a tester (a model), who was asked to break K15's fix.

**How it showed.** Asked at once, it said yes in two runs of three; after 1.5 s it did not. A damaged file that is swapped in with the same time of modification counts until the scrub.

**Cause.** The roll call's check passes over missing files, and goes by that time, which a program can set. No fix has been tried.

**Test.** `regressions/operator/deleted_segment_counts` is expected to fail, sometimes.
