# N421: a message that another device sent again under its printed ID was shown twice

Status: partly fixed

**Found by** the tester of groups (a model). Its script was lost, so this account is from the test.

**How it showed.** `send` printed an `id`, and that was given to `--id` on the worker's other device, with the same words. The reader got both.

**Cause.** Only the first device knows that those digits are a message's ID. The second makes a label of them, and so another ID.

**Fix.** A reader takes a label of 32 hexadecimal digits for the message that has that ID, if sender and content are the same, whichever comes first.

**Left.** If the first was deleted before the second came, nothing is left to compare, and the second is shown. Keeping a hash of every deleted text would let a seized device test guesses at them (K43).

**Tests.** `a_message_that_another_device_sends_again_under_its_printed_id_is_shown_once`. `open_n421_…` is expected to fail.
