# New mailboxes: a price that rises, in place of a most

## Problem
A mailbox's counters are kept for good, so that its cursors are. A shard took one new mailbox a second up to 200,000, and then none.
Anyone with the shared pass could get there in two days, and no new worker in that shard would ever have had mail again. A member
cannot tell a made-up key from a real one: whoever makes it up can sign with it too.

## Options
These were reasoned, and only the last was built.

| option | why not, or why |
|---|---|
| Forget a mailbox once it is empty | Its numbers would start again, and an old cursor would skip new mail. |
| The same, restarting above every number ever forgotten | Cursors hold, but the count of expired mail is no longer exact, and new workers are told of mail that never was. |
| Forget only those that nobody has read | Reads would need log entries, and a flooder can read too. |
| One a second with no most | 31 million a year, or 7 GB for each shard, and a snapshot past its 256 MiB. |
| One a minute with no most | 115 MB a year for each shard, and 20,000 real workers on 12 shards take more than a day to get their first mail. |
| Each costs `(count / 10,000)²` seconds, with 8 hours saved up | Chosen. The count grows as the cube root of a flood's length: 211,000 in a year, 456,000 in ten. The first 20,000 are still free, with no second rule. |

The savings are in the leader's memory, so each election refills them. An election a day adds a tenth to a year's flood, which is not
worth an entry in the log.

## What is left
While a flood runs, it takes most of the allowance. Only revoking the pass ends that.
