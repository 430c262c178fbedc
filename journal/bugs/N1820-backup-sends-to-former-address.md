# N1820: a restored backup sent to a name's former address

Status: fixed, since [a name is written once](../decisions/device/a-name-is-written-once.md). The checks below are gone.

- **Found by:** the testers of devices and of connectors (both models), apart.
- **How it showed:** After `restore --backup`, `send NAME` exited with 0, and whoever had the name when the backup was made got the mail.
- **Cause:** A name is resolved when mail is queued. The guard for an unread list covered only groups, and exempted names that the worker had chosen, which a backup's are.
- **Fix:** Names that a backup brings while the list is unread are noted. `resolve` and `resolve_person` refuse them until the list has been read, and so do `timer`, `delete --conversation` and every change to a group. Refusing every name would also have stopped a contact just typed on that device, and readdressing queued mail cannot take back a group's key.
- **Test:** `nothing_goes_by_a_backups_name_until_the_list_has_been_read`.
- **Cost, and what is left:** Such a device needs one `sync` before those names work: the command exits with 2 and queues nothing. Addresses work.

## A device that has fallen behind

- **How it showed:** A laptop gave "Bob" a new address and synced. The phone then sent to the former one, or gave it a group's key, and exited with 0.
- **Fix:** On a device that knows of another, what is addressed by a name waits for a read of the list that begins afterwards (`name_checks.rs`). If that brings news that the name is gone or another's, a message fails with the reason, and a change to a group is held.
- **Rejected:** Holding the message would block later mail to that address until somebody answered. Readdressing it could send words that were meant for a role's earlier holder to the next. Judging every name at the read would fail mail after a rename on this very device. Doubting the list at each send would keep a stream of mail from ever letting a fetch end, so the read is a task of its own.
- **Cost:** One read, and its round trip, before such mail. It waits while the list's swarm is down, urgent or not, and its line says so (`flags::open_n1820_…`); mail to an address does not. If that swarm is also the recipient's, the send is put off by 0.3 to 2.5 s, as it is after a read of the worker's own mailbox, and a member can make the same guess by timing. Workers with one device pay nothing. That guess proved good, so most mail now [reads a flag instead](N2661-check-of-names-shows-the-sender.md).
- **Tests:** `a_device_that_has_fallen_behind_sends_nothing_…` and `…_gives_no_groups_key_…`. The page's unprepared files and roll calls have none of their own.
- **Still open:** a device that has never heard of a second one, because that was restored from the phrase since its last sync (`open_n1820_…`). It cannot be told from the only device of any other worker, so every worker would have to read the list before every send, and show a storage node when they write.
- **Tried for that:** every worker read the name's flag first, which names nobody. The open test then passed. But on two swarms, 12 workers' sends took 14.3 kB at the median instead of 7.5, and 0.77 s on average instead of 0.22. With the other swarm down, 5 of their 12 urgent messages to a sound mailbox did not leave, where all had before.
  A swarm could also tell which messages to a mailbox share a sender, now for everybody. It was not kept. No check is free of that wait: a device that does not wait for the answer cannot act on it.

## `timer`, `contact block` and `group leave`

- **How it showed:** On a device that was behind, they acted on a name's former owner, and exited with 0.
- **Fix:** They, and `contact unblock`, check the name first, and exit with 2 if it has moved. Acting at once and undoing it later was not built: a leave cannot be undone, and a block would have hidden mail meanwhile.
- **Cost:** With several devices, `timer` and a block by name now connect, which also lets the outbox go. With no link they wait 4 s, and `group leave` twice its time.
- **Test:** `a_device_that_has_fallen_behind_sets_no_timer_…`.
- **Left:** With no answer they go by the name as the device knows it, since they must work offline (`left_open::open_n1820_…`). The page acts on the conversation that it shows.
