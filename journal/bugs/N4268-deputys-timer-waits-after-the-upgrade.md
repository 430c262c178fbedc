# N4268: a deputy's timer from 0.6.0 is shown as in force, and is not

Status: fixed

- **Found by:** a tester (a model), on real processes.
- **How it shows:** On 0.6.0 a deputy sets a team's timer, and does not post. After the upgrade the registrar syncs first, and so makes the deputy a poster. The deputy's device says that new messages disappear, with `unconfirmed` false. Other members' posts have no timer, and stay.
- **Cause, from reading the code:** 0.6.0 sent a timer with its setter's next post. `record_timer` puts such a timer into the record, but only on an admin's device, and the deputy is no admin by then. The timer does reach the others with the deputy's next post.
- **Fix:** A group's timer is shown as unconfirmed while it is later than the record's, and no post has carried it.
- **Test:** `regressions/groups/deputys_timer_waits_after_the_upgrade.py`.
