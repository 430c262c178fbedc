# N6031: a lost call for help stayed lost while its sender saw "saved"

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** A mailbox that was past its quota refused it. If its caller was revoked for a while, it was dropped for good. A device that was restored from a backup never sent it.

**Cause.** A lost notice has no line, no state and no mark of an answer, and a backup has no stubs for notices.

**Fix.** A lost answer is queued as a new one is, so it has the same states and mark, and is withheld from a revoked caller. A device that has a call for help without its stub queues it when the map shows a loss of the caller's shard. That also covers a laptop whose phone is gone.

**Cost.** A caller may get a call for help once more from each of its sender's devices. It changes nothing on the board, and brings no deleted board back.

**Test.** Three tests in `lost_roll_calls`: for a full mailbox, a reinstated caller and a backup.
