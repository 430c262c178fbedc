# N6091: small files waited behind large or refused ones

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** An urgent map of 100 kB came after ten trips, behind a film. A file of 9 MiB that a full mailbox refused took all the room of every pack, so a photo for somebody else never went.

**Cause.** Both directions gave room to the oldest. The answers to parts were not read, so the device never heard that a mailbox was full.

**Fix.** A member gives half of a read to the ranges that were asked for, which begin with urgent files and then the oldest, and the rest by size. A pack takes urgent and small files first and refused ones last, and always one more.

**Cost.** A pack may exceed its size by one file. A large file gets half the room while smaller ones keep coming.

**What was guessed wrong.** Taking the oldest as the one more looked fair, but a file whose swarm never answers would always be the oldest. It is drawn by lot.

**Test.** The first three in `courier::room`.
