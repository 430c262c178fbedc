# N6340: the time stamps of all shards stopped mail, with no fault

Status: fixed

**Found by** the tester of growth (a model), on real processes.

**How it showed.** Once all 960 shards held mail, all logged a stamp in the same instant. On disks of 30 operations a second, sends waited up to 40 s each time. A change of the retention did the same.

**Cause.** Each round of chores made every shard due at once, and each stamp is an fsync on every member.

**Fix.** Stamps, expiries, new settings and epochs that no request is waiting for take [slots](../decisions/storage/slots.md).

**Cost.** A stamp or an expiry may come some seconds late, which only lengthens the life of mail.

**Test.** `many_shards::mail_goes_ahead_of_the_stamps_of_every_shard`. Without the fix no send was saved in 60 s.
