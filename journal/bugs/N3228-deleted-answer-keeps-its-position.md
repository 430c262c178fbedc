# N3228: a deleted answer's note and position go again after a loss

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker asked for help with a note and a position, and deleted the call. After a restore of every node their device sent the answer again with both.

**Cause.** Every saved notice is kept as it was sent, so that it can go again. That copy is sealed to the caller, so neither the worker's device nor whoever seizes it can open it. But the device also keeps a hash of the answer, by which it claims that as its own after a sign-out. The hash can test a guess at the position and note.

**Options.** Dropping the sealed copy would lose a saved call for help. Sealing it anew without its details would lose where that person is, and the stub does not say which call it belongs to. Dropping the hash would put a true answer in doubt after a sign-out. None was tried in code.

**Fix.** A reply that has a note or position carries 8 random bytes, which the device forgets once the reply is saved. The hash and the sealed copy then test no guess without 2^64 tries for each. The resend stays, since it is saved mail on its way to its own reader, and the guide says so. The script that asked for a resend without details was removed with that decision.

**Test:** `whoever_guesses_an_answers_note_and_position_cannot_make_its_reply_again`.
