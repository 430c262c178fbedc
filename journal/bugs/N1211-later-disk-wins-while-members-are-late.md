# N1211: a later disk with an accepted loss wins while the other members are late

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to the core.

**How it showed.** Everything was restored, and mail was saved before `new-history`. After a power cut one member started on its later disk, which had been through an `accept-loss`.
The other four were off for `replace_after`, were declared lost, or started with no data mounted. When they came back they set their logs aside, and six of six saved messages were gone.

**Cause.** The second fix for [N952](N952-fast-clock-stops-restored-directory.md) took such members for gone, and so had the directory take the later disk's map.

**Fix.** That fix is undone. Counting a running member with no copy as a holder would have mended only one of the three cases.

**Cost.** The rest of N952 was open again, until epochs closed it.

**Tests.** `a_later_disk_with_an_accepted_loss_costs_no_mail_while_…`, in the simulator's schedules, and `regressions/operator/later_disk_wins_while_members_are_late`.
