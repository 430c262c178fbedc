# N6083: a worker in camp never read a group again after a loss

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** One trip fell between a swarm's loss and the admin's return. No later trip brought that group's posts. A large change to a quiet group stopped its reading for up to seven trips. In both cases the mail was called complete.

**Cause.** The device planned to put the lost record back. That is a write, which no file takes, and the group's job would not read again before it. A record that did not fit its share was asked for with the smallest share of all. The date left out every group that was not being read.

**Fix.** A file asks for a record that is wanted even if the job's next step is a write. A record that was cut asks for four times the room, as cut mail does. Records may use the reads that no mailbox needs, and groups take those by lot, so that records which stay lost starve no others. The date had already been mended with [N4842](N4842-cut-sync-vouches-for-groups.md).

**Cost.** The mail comes one trip after the record.

**Test.** `courier::leaving::a_group_whose_record_was_lost_…` and `a_change_that_outgrows_a_quiet_groups_share_…`.
