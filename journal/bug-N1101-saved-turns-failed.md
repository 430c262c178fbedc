# N1101: a saved message can turn `failed` when it is sent again

Status: open

**Found by** the tester of the record (a model).

**How it showed.** A text under an `--id` was saved, read, and expired. The sender's other device then used that ID for other words. The first device repeated its send, which rightly exited 2, but its `history` has called the delivered text `failed` since.

**Cause.** A message has one state, that of its last send. `send --wait` reads its answer from there too.

**Why it is open.** It was found too late for a fix, and none was tried. Keeping the state `saved` would call the resend saved, though the first copy may have expired unread. A fix needs a state for the resend apart from the message's.

**Test.** `regressions/device/saved_turns_failed` is expected to fail.
