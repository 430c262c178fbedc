# N5120: the lab could not write the whole fleet's book

Status: fixed

**Found by** a run of `fleet-staff`, which died in its set-up with "some rows did not fit the book".

**Cause.** `Registry::with` takes as many rows as fit one record. The lab gave it 48 at a time and assumed that all would. Since [the book has a log](../decisions/groups/book-log.md), a record also ends when its note passes 6 kB, which is 128 bytes for each of 48 rows. A row with five teams' marks is about that long. `storm-staff` has a book of the same size, but only 2,760 of its rows have marks.

**The product was not at fault.** A registrar keeps each row in its queue until it reads that row back from a record that the swarm has taken.

**Fix.** The lab writes again what a record left out, and fails only if a whole pass adds nothing.

**Test.** `workers::staff::tests::the_whole_fleets_book_has_everybody_with_their_teams` writes the book of `fleet-staff` itself.
