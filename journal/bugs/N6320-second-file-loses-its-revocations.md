# N6320: a courier's later file lost its revocations

Status: fixed, and never released

**Found by** the tester of staff and upgrades (a model). It came from [the book's log](../decisions/groups/book-log.md).

**How it showed.** A device with no staff list packed two files, and opened both in order. The second held a revocation, and an urgent text from the revoked device. That text bore its owner's name.

**Cause.** A courier always asks for the whole book, but the errand remembered the shelves that the device had wanted when it packed. The first file changed what it wanted. The second answer then seemed to be for another question, and was dropped without a word.

**Fix.** A carried answer about the book serves whichever shelves are wanted when it is opened. It costs nothing.

**Test.** `trials/courier/second_file_loses_its_revocations`, on real processes. It has no simulated test yet.
