# N421: a message that another device sent again under its printed ID was shown twice

Status: fixed

**Found by** the tester of groups (a model). Its script was lost, so this account is from the test.

**How it showed.** `send` printed an `id`, and that was given to `--id` on the worker's other device, with the same words. The reader got both.

**Cause.** Only the first device knows that those digits are a message's ID. The second makes a label of them, and so another ID.

**Fix.** A reader takes a label of 32 hexadecimal digits for the message that has that ID, if sender and content are the same, whichever comes first.

**After a deletion** nothing was left to compare, and a hash of the text seemed to let a seized device test guesses (K43). But the hash covers the printed ID, which is random and goes with the row, so it is now kept.

**Cost.** Where only a file is deleted the row keeps its ID, so the hash can confirm a guess at that file.

**Tests.** `a_message_that_another_device_sends_again_under_its_printed_id_is_shown_once` and `it_is_shown_once_too_if_the_first_has_been_deleted`.
