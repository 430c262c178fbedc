# N6063: a device that was behind could not go back to earlier words

Status: fixed, but for a device that has never heard of the ID

**Found by** the tester of letters (a model).

**How it showed.** A feed said OPEN, then CLOSED, and then OPEN from a device that had not heard of CLOSED. That was saved, and the reader kept CLOSED.

**Cause.** The device took its own view for the truth, and repeated the old letter under its old ID, which the swarm did not store again.

**Fix.** Unless the device wrote the standing words and has always been alone, it writes a new correction that names the letter which it repeats. Whoever has those words standing keeps no line for it. Versions are now in milliseconds, since two devices could otherwise tie within a second. See [the decision](../decisions/repeated-changes.md).

**Cost.** With several devices, each repeat of `--revise` stores one small letter in the reader's mailbox.

**What was guessed wrong.** Reading the copies first would not have been enough. The other device may not have written them yet, and a restored device has none.

**What is left.** A device that has never heard of an ID sends its words as a first version. If they are the very words that the ID began with, the swarm calls them saved, though another device has corrected them since. That is [N6440](N6440-first-words-from-a-device-that-never-heard.md).

**Test.** `revising::earlier_words_stand_again_…`, for a person and a team.
