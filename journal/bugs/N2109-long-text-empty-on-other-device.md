# N2109: a long text that went with a large file was empty on the sender's other device

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** A text of 12 kB, sent with a large file, showed as empty there.

**Cause.** The text lies in the parts, which a copy of a large file leaves out. So does the history that a linked device gets.

**Fix.** Where the parts stay behind, the text follows its message as a change of its own, which earlier releases pass over. It is kept beside the message, since the record decides whether a resend is the same message. Outside a new device's history it is taken only for the worker's own mail, or a thief could put words in another's mouth.

**Cost.** The sender unpacks the message once for the copy.

**What is left.** A caption of over 75 kB fits no batch, and stays with its file, as the manual says of any such text.

**Tests.** `a_long_text_that_was_sent_with_a_large_file_reaches_the_senders_other_devices`.
