# A restored device cannot revise a message that was deleted before the backup

Status: fixed

**Found by** a first draft of the test for [N4489](N4489-late-revision-forgets-timer.md), and then seen on the command line.

A worker sent a message with `--id`, deleted it, made a backup, and restored that on a new device. There `send --id --revise` exited with 2: "another of your devices has sent a different message under that ID". The reader kept the first words.

**Cause,** from reading the code. A backup has what a deleted message's ID stood for, but not the tie from its label to that ID. So `withdraw --id` cannot find the message either, and a repeat of the same words is queued as a new message, under the conversation's present timer.

**Fix.** A backup carries the ties, which are keyed names and IDs. That alone would have made a wrong answer: if the corrections had been deleted too, the restored device took the first words for the last, and sending those again changed nothing for the reader.
So a backup also carries the worker's own revisions whose letters are gone, under their blinded keys. Neither names a conversation. A device that has fetched before ignores both, as it does all that a backup says of deletions.

**Tests.** `a_restored_feed_goes_on_revising_what_it_had_deleted` and `a_correction_that_was_cancelled_does_not_stand_on_a_restored_device`, in `swarmpost-mail`.
