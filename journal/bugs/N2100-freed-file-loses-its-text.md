# N2100: freed file loses its text

Status: fixed

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** After `delete --file` and a loss, the text that was kept is never sent again, and still shows as saved. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. `can_be_sent` is false for a deleted file, so `requeue_message` gives up the whole message.

**Fix.** The text goes again alone, under the message's ID, so a reader who has the original sees nothing new. A long one gets parts under a new item. The sender is then told that the file is lost, as before.
A new message was rejected on paper, since such a reader would see the text twice.

The first attempt healed one loss only: the store kept no stub for a message that had failed. It now does if the failure is a lost file.

**Cost.** If a returning member later hands over the original, a reader who has the text does not get the file. The text is no longer marked urgent, and its dummy's size is only near its own.

**Test.** `the_text_of_a_deleted_file_goes_again_alone_after_each_loss_and_is_seen_once`.
