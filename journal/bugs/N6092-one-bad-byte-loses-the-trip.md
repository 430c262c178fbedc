# N6092: one flipped bit in a length lost all the mail after it

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** With one bit changed in the length of the map, `open` printed nothing of a file that was otherwise whole.

**Cause.** The reader found each piece by the length of the one before.

**Fix.** After damage it searches on, byte by byte, for a map or an answer whose checksum holds. It hashes only places that begin as those do, and stops once it has hashed eight times the file's size in vain, so that a false file cannot stall it.

**Cost.** None for a sound file. Damage to the first 57 bytes, which name the file, still makes all of it unreadable.

**Test.** `courier::damage`.
