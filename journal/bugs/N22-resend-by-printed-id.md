# N22: sending again under the ID that `send` printed delivered twice

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** `send --wait` without `--id` exited 4, printed an ID, and said that sending again with the same `--id` was safe. The reader got two messages.

**Cause.** Every `--id` was hashed as a label, and one field prints both labels and raw IDs.

**Fix.** 32 hexadecimal digits that are the ID of the worker's own message in that conversation stand for it. So does the hash that is printed for a label of over 128 bytes. The advice names the ID.

**Cost.** None. A device that has never had the message takes the digits for a label.

**Tests.** `the_id_that_is_printed_names_the_same_message_as_a_label`, and `regressions/device/resend_by_printed_id`.
