# N934: a file that another device dropped does not come again under the same ID

Status: fixed, but for a resend by another of the sender's devices

**Found by** the tester of the clients (a model).

**How it showed.** A device is told to ask again for a file that the worker's other device fetched and dropped. Sent again under its `--id`, it is called saved, and stays lost on this device. Under a new ID it arrives.

**Cause.** A swarm remembers a dropped ID until it would have expired, so that a late retry does not fill the mailbox again. To it, a deliberate resend is such a retry.

**Fix.** When a person sends a saved file again, its head says so, and the swarm stores it again if it has been dropped. The leader renews its parts from its own log, so none is uploaded again.
A probe no longer vouches for a dropped file. A device that lacks the parts takes them up, as it does after an expiry, and any other hides the repeat.

**What failed first.** Storing every labelled file again needed no new request. But a retry after a lost acknowledgment would then have undone a drop. It was not landed.

**Cost.** A new kind of item in a request, which members must be upgraded to take. The resent file counts against the quota until the next drop.

**What is left.** A sender's device that has no record of the file takes its resend for a first try. Such a try may reach the swarm late, and so must not undo a drop. One that packs the file another way is only told that the first is saved. The tester of the clients showed both (N1150). A new ID works.

**Tests.** `a_dropped_file_that_a_person_sends_again_…`, `a_late_retry_does_not_undo_a_drop`, `only_a_file_that_is_sent_again_…` and `regressions/device/resend_after_drop_says_saved`. `open_n934_…` and `regressions/device/resend_from_other_device_after_drop` are expected to fail.
