# N1820: a restored backup sent to a name's former address

- **Found by:** the testers of devices and of connectors (both models), apart.
- **How it showed:** After `restore --backup`, `send NAME` exited with 0, and whoever had the name when the backup was made got the mail.
- **Cause:** A name is resolved when mail is queued. The guard for an unread list covered only groups, and exempted names that the worker had chosen, which a backup's are.
- **Fix:** Names that a backup brings while the list is unread are noted. `resolve` and `resolve_person` refuse them until the list has been read, and so do `timer`, `delete --conversation` and every change to a group. Refusing every name would also have stopped a contact just typed on that device, and readdressing queued mail cannot take back a group's key.
- **Test:** `nothing_goes_by_a_backups_name_until_the_list_has_been_read`.
- **Cost, and what is left:** Such a device needs one `sync` before those names work: the command exits with 2 and queues nothing. Addresses work.
- **Still open:** a device that has read the list and then fallen behind uses the name as it last knew it (`open_n1820_…`). Only a read of the list at each send could tell it. By reasoning, a node that holds the list and the recipient's mailbox could then tie the two by the time, which is also why no send causes a copy. Mail that leaves during a `sync` could be held for the list at no such cost, and that has not been built.
