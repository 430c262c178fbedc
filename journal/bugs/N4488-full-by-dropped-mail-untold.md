# A mailbox that is full of dropped mail does not warn its owner

Status: open

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

With a quota of 3 MB, a reader fetched and dropped six files of 900 kB. The seventh was refused, and its sender was told. The reader's `sync` and `status` said nothing. With the default quota this takes 8 GB within 14 days.
