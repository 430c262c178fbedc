# N633: `group join --wait` exited 0 for somebody who had been removed

Status: fixed

**Found by** the tester of groups (a model).

**Cause.** Joining changed only the device, and nothing had the record fetched.

**Fix.** It fetches the record, and exits 3 if the worker is out. With `--wait` it exits 4 if no answer came. That costs a round trip.

**Tests.** `joining_is_not_called_done_for_somebody_who_has_been_removed`, and `regressions/groups/join_succeeds_when_removed`.
