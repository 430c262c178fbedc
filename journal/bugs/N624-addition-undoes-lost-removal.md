# After a loss, an addition undid a removal that its author had not seen

Status: fixed

**Found by** the tester of groups (a model). A restore lost a removal. Another admin's queued addition, or their device's repeat of a lost one, then gave that
person a seat. All admins vouched, and the person read new posts.

**Cause.** A lost removal was made again only for a seat from before the fork. Any later seat counted as given on purpose, and if the person had none,
nothing was written.

**Fix.** If the fork has seated them, the removal is held as a question, and that admin does not vouch until it is answered. If it has not, they are added
and removed in one record, so a later repeat of the addition is held like any overtaken change. That also changes the group key, which they knew: reading the
code showed that a copy of their home could otherwise open new posts. A lost promotion and demotion are repeated in the same way.
**Cost:** in the first case the group waits for one admin's answer. Removing unasked was weighed, but the addition may have been made knowing of the removal.

**Test.** Three tests in `vouching`, in the simulator's tests of groups: `an_admin_whose_lost_removal_…` and two `an_admin_who_saw_only_…`, seen to fail
without the fix. On real processes: `groups/queued_addition_undoes_lost_removal` and `groups/redone_addition_undoes_removal`, which now give that answer.
