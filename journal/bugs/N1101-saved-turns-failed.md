# N1101: a saved message can turn `failed` when it is sent again

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** A text under an `--id` was saved, read, and expired. The sender's other device then used that ID for other words. The first device repeated its send, which rightly exited 2, but its `history` has called the delivered text `failed` since.

**Cause.** A message has one state, that of its last send. `send --wait` reads its answer from there too.

**Fix.** [A resend has its own state](../decisions/device/deliveries.md).

**Tests.** `a_saved_message_stays_so_…`, `regressions/device/saved_turns_failed` and `repeat_unsaves_message`.
