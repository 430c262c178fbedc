# N3042: a restored directory carried out a cancelled retirement

Status: fixed

**Found by** the tester of the nodes (a model), on real processes. Five lost members had the last copies of some mail. The directory was started on a backup from before their retirement was cancelled, and barred them within 4 s.

**Cause.** A lost node's state shows no retirement, so the directory believed its backup.

**Fix.** When it takes the fleet's map over, a lost node goes on retiring only if that roster still [notes the retirement](N2803-restored-directory-bars-the-last-copy.md). Cancelling drops that note.

**Cost.** A node that was retired after it was lost has no note. If the directory is restored before that node has left, `retire` must be repeated.

**Tests.** `regressions/operator/restore_revives_a_cancelled_retirement`, which failed without the fix, and `a_restored_directory_ends_no_lost_nodes_retirement_…` in `swarmpost-directory`.
