# N3228: a deleted answer's note and position go again after a loss

Status: open

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker asked for help with a note and a position, and deleted the call. After a restore of every node their device sent the answer again with both.

**Cause.** Every saved notice is kept as it was sent, so that it can go again. That copy is sealed to the caller, so neither the worker's device nor whoever seizes it can open it. But the device also keeps a hash of the answer, by which it claims that as its own after a sign-out. The hash can test a guess at the position and note.

**Options.** Dropping the sealed copy would lose a saved call for help. Sealing it anew without its details would lose where that person is, and the stub does not say which call it belongs to. Dropping the hash would put a true answer in doubt after a sign-out. None was tried in code.

**Test**, expected to fail: `regressions/groups/deleted_answer_keeps_its_position`.
