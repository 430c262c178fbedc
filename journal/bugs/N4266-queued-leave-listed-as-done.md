# N4266: `group list` showed a queued leave as "you left"

Status: fixed

**Found by** a tester (a model), with the network down. The JSON and the page already had `leave_waits`, and the command's text and Python did not.

**Test.** `groups/queued_leave_is_listed_as_done`.
