# N6064: `withdraw` exited with 0, and the reader kept the words

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** In five ways. A device had cancelled its own copy of a post, or of other words under the same ID. It had corrected a first version whose ID was taken. It had repeated a message under its printed ID. Or it was given the ID of a correction that had been deleted.

**Cause.** Revisions were listed under 13 bytes of an ID, which depend on the words. Two devices can give one message different IDs, and its reader keeps only one of them.

**Fix.** A labelled message's revisions are also listed under its label, and a printed ID counts as a label. The author prefers a saved copy to its own, and an echo finishes a cancelled post. A deleted revision's ID remembers what it revised. The old lists are read as they are, so no store is converted. The seeded story then found two more ways: a device that knew a label only as taken, or only from corrections, could neither revise nor withdraw it.

**Cost.** A line takes one or two more lookups, and a labelled revision is listed twice.

**What was guessed wrong.** The first plan was to key by the ID's first 8 bytes. Labels that count upwards in 32 hexadecimal digits would have shared one key, and an old withdrawal would have hidden new words under a label that the swarm had forgotten.

**What is left.** If every version of a labelled message has been deleted, a correction's ID no longer leads to the label that programs know it by. `withdraw` then exits with 2, and the label itself still works.

**Test.** `revising::` in the simulator's tests of staff, in five tests, and `revising_stories::`.
