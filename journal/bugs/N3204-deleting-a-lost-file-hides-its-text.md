# N3204: `delete --file` on a file that a loss had taken hid its long text for good

Status: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** A reader had only the head of a message with a long text and a file when its swarm was lost, and cleared the lost file. The sender stored the message again, and this reader never got the text.

**Cause.** Deleting took the text for lost, and left a row with no parts to mend. The repeat was then hidden as seen.

**Fix.** A repeat whose parts hold a text is shown as a further message, if the first has neither its file nor any text. N3283 is the same for a text that comes alone.

**Cost.** The file comes with it, though the reader had deleted it unseen.

**Test.** `regressions/known/deleting_a_lost_file_hides_its_text`, which failed before.
