# N6058: a revocation waited behind the reading of every member's lock

Status: partly fixed

**Found by** the tester of sizes (a model).

**How it showed.** Once mail to a registrar had expired unread, it read the locks of 8,000 members. Revoked devices could fetch for half a minute more.

**Cause.** Offers and reads shared one table, which was served in the order of its hashes. The write to the book came after all of them.

**Fix.** Reads of a whole crowd have their own table, and go after all other work. The reads after a loss use it too.

**Test.** `staff::sizes::a_revocation_passes_…`, which failed without the fix.

The tester's script counts the registrar's bytes until the devices are shut out. That now takes 3 s, as in its control. But the reads go on meanwhile, 2 MB of them on loopback, so its limit of 1 MB is still passed.
