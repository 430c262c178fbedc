# N3283: deleting a lost file hid the long text that then came alone

Status: fixed

**Found by** a reader of [N3000](N3000-long-text-alone-is-hidden.md)'s fix (a model), in the code. A developer (a model) showed it in a test.

**How it showed.** A reader had only the head of a message with a long text and a file. The parts were lost, and the reader ran `delete --file`. The sender then stored the text alone, and it was passed over.

**Cause.** N3000's fix knew such a message by its list of parts, which deleting removes.

**Fix.** A text that comes alone is also shown if the reader's message has neither its file nor any text. That costs nothing.

**A wrong guess.** The lead named a head that is still held. There `delete --file` is refused, since the text is in the file.

**Test.** `a_long_text_that_comes_alone_is_shown_though_its_lost_file_was_deleted`, seen to fail.
