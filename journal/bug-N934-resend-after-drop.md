# N934: a file that another device dropped does not come again under the same ID

Status: open

**Found by** the tester of the clients (a model).

**How it showed.** A device is told to ask again for a file that the worker's other device fetched and dropped. Sent again under its `--id`, it is called saved, and stays lost on this device. Under a new ID it arrives.

**Cause.** A swarm remembers a dropped ID until it would have expired, so that a late retry does not fill the mailbox again. To it, a deliberate resend is such a retry.

**Why it is open.** No fix was built. Storing it again would break the promise that a swarm stores an ID once. The worker has the file on the device that dropped it.

**Test.** `regressions/device/resend_after_drop_says_saved` is expected to fail.
