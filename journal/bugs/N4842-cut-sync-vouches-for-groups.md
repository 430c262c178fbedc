# N4842: a sync that was cut vouches for groups that it had not read

Status: fixed

**Found** by reading, and then shown in the simulator. On loopback the sync was too quick to cut.

The last sync is noted when the worker's own mailbox reaches its end, and `all-staff` is read last. The courier counts that time for every mailbox that no trip has read yet.
So if the link dies between the two, `status` and `courier open` say that mail is complete up to a time after an order which the device lacks.

No mail is lost. The date is right again once a file brings that group's read.

**The fix.** Each mailbox has a date of its own, in `letters/completeness.rs`, and the last sync counts for none. A link sets it at that mailbox's end, and a file by the member's sealed time. It costs one small write for each read that reaches an end, and none for a push.
Counting the last sync for the worker's own mailbox alone would have needed no write, but then no member of a group has any date until a whole trip has come back.

**More of the kind,** found by asking what else the date took on trust:

- An end counted for the time at which it was taken. A laptop that slept with the answer in its buffer vouched for the whole sleep. It now counts for the time at which it was asked for, so a device that followed its mail may show a date up to 30 minutes early.
- A date by a clock that was ahead stood after the clock had been put right. It is now not shown.
- A group that was not being read, because its record was being fetched again or its swarm had lost its keys, was left out of the date.
- A group that the worker's other device had founded was never heard of, since no file asked for the worker's list. Each now does.
- A date outlived a repair that had set the cursor back.

**What is left.** A link's date is by the device's clock, since pages on a link carry no time. While that clock is still wrong, so is the date, until a file brings a member's. If a driver drops the answer about the list, a group from another device stays unknown, and `courier open` says that an answer is lacking.

**Tests.** Four in `courier::untold`. Groups that are not being read, and the repair, have none of their own.
