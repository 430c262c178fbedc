# Stepping down in an announcement group stranded a queued file

Status: fixed

**Found by** the tester of groups (a model). The change overtook the upload, and the former admin could no longer post.

**Cause.** Only leaving waited for posts.

**Fix.** Stepping down waits too, where only admins may post.

**Test.** `standing::stepping_down_in_an_announcement_group_sends_a_queued_file_first` in the simulator's tests of groups, seen to fail without the
fix.
