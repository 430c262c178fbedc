# N4842: a sync that was cut vouches for groups that it had not read

Status: open

**Found** by reading, and then shown in the simulator. On loopback the sync was too quick to cut.

The last sync is noted when the worker's own mailbox reaches its end, and `all-staff` is read last. The courier counts that time for every mailbox that no trip has read yet.
So if the link dies between the two, `status` and `courier open` say that mail is complete up to a time after an order which the device lacks.

No mail is lost. The date is right again once a file brings that group's read.

**A fix** needs the time of each mailbox's last end on a link, which is a new stored value and a write at each end. Counting the last sync for the worker's own mailbox alone needs none, but then no member of a group has any date until a whole trip has come back.

**Test.** `courier::untold::open_n4842_…` is expected to fail.
