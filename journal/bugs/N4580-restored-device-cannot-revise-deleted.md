# A restored device cannot revise a message that was deleted before the backup

Status: open

**Found by** a first draft of the test for [N4489](N4489-late-revision-forgets-timer.md), and then seen on the command line.

A worker sent a message with `--id`, deleted it, made a backup, and restored that on a new device. There `send --id --revise` exited with 2: "another of your devices has sent a different message under that ID". The reader kept the first words.

**Cause,** from reading the code. A backup has what a deleted message's ID stood for, but not the tie from its label to that ID. So `withdraw --id` cannot find the message either, and a repeat of the same words is queued as a new message, under the conversation's present timer.
