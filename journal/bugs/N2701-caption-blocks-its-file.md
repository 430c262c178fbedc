# N2701: a caption that went again alone kept its file from being handed over

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes. Sending captions alone, which was a fix, caused it.

**How it showed.** The sender had deleted the file. A member returned with all of the message, and the reader got only the caption.

**Cause.** The caption took the file's item ID, so the leader took the file for a repeat. The reader would have too.

**Fix.** A caption always goes under the next item ID. A reader that has only the caption shows the file as a further message.
Adding the file to the caption's row was rejected on paper: a program that had taken the caption would never be handed it, and an author could change a long text afterwards.

**Cost.** That reader sees the caption twice. One who has deleted it, or runs 0.5.0, still gets no file.

**Test.** `known/lone_text_blocks_its_files_hand_over`.
