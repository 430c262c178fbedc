# An admin who has not taken a group up does not vouch for it

Status: open

**Found by** the tester of the fixes to groups (a model). After a loss, posts wait although every admin has synced.

**Cause.** A device writes nothing that a stranger's group could see, so it gives no word.

**What was weighed.** Vouching unasked would let any stranger learn when a worker is online, on a network that has ever had a loss. The device now
tells that admin that everybody waits for their `group join`.

**Test.** `groups/unconfirmed_admin_never_vouches`, which is expected to fail.
