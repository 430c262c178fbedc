# N6060: `sync` sent no receipt for a correction if an answer was waiting

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** The board said that the member had only the first version, until their next connection.

**Cause.** That receipt is queued when the answer is saved, and it drew a random wait after the command had ended the waits.

**Fix.** It leaves at once. The answer has just shown that the device is online, so the wait hid nothing.

**Test.** `calls_for_help::the_receipt_for_a_correction_follows_an_answer_that_was_waiting`.
