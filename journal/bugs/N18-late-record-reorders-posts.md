# N18: a group's newest posts were delivered before its backlog

Status: fixed

**Found by** the tester who kept a record of requests (a model).

**How it showed.** Two commands learnt of a group together, and one got its record later. The newest posts were printed, and got rows, before hundreds of older ones.

**Cause.** The late answer made the device fetch the record again, and the group was not read meanwhile. `deliver_stranded` took that for the end of reading, and gave up the rows set aside.

**Fix.** A group is stranded only once the worker is out of it.

**Cost.** Posts that were shown ahead reach programs only when the group can be read again, or is left.

**Tests.** `a_groups_rows_stay_set_aside_while_it_waits_for_its_record`, and `regressions/record/late_record_reorders_posts`.
