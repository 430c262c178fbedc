# N1835: small faults of backups and linked devices

Status: fixed, but for two limits

- **Found by:** a model, in the project's own documents.
- **How it showed:** A killed `backup` left its temporary file. Dropped history takes later rows than newer mail on a linked device.
- **Cause:** The file had a name from the start. A linked device reads its mailboxes before the copies, and rows are given in the order stored.
- **Fix:** The backup is written as downloads are: without a name, or under one name that the next write removes. A linked device keeps its first 4,096 rows for the history, which can have no more. Reading the history first would not do, since a mailbox may hold older mail than it has.
- **Test:** Those of `unfinished.rs`, of which none kills a backup; and `dropped_history_takes_earlier_rows_than_newer_mail`.
- **Cost:** A linked device's new mail begins at row 4,097.
- **The order of a 0.1 group's posts** was mended by the fact `Moved`, and stayed among the known issues by mistake. Its test is `a_restored_device_reads_a_moved_groups_mailboxes_in_order_…`.
- **A backup that is added to a device in use** takes later rows. With two old messages and one new, `history` was in order. `search` called the old ones the latest, and `fetch --after start` gave the new one first. The feed cannot be mended: a program may hold the new message's token, and would never get what was put before it. A search now goes by [the order of display](../decisions/device/one-letter.md#search-in-the-order-of-display-n1835).
- **Tried:** The next `delete` erased a store from which its repair had lost nothing. The open test passed, but that [lost mail](N2822-delete-erases-a-last-copy.md), and was undone.

## Two limits

**Deleted mail stays in a store that was set aside.** Take a stretch of that file which the repair could not read, since its row's header is damaged. In one history it holds a message that is later fetched again and deleted. In another it holds the last copy of a sent message.
The device cannot tell which, yet whoever has the store's key can read most of it, as the cipher is a stream. Erasing it loses mail in the second history, and keeping it leaks in the first. Overwriting only the rows that can be found would leave that stretch, so `delete` would still have to name the file.
It does, and says `erased: false` (`a_store_that_a_repair_set_aside_is_named_and_left_alone`). The [threat model](../../docs/threat-model.md#people-and-their-keys) has the limit.

**A restored device lacks its blocks while the list's swarm is down.** It has only the phrase. Take two histories that differ only in the list: a sender is blocked in one, and not in the other. The second promise has their mail shown in the second, since the mailbox's swarm is reachable. The device sees the same in the first.
Keeping the list in the mailbox's own swarm would show that swarm whose list it is, and reading mirrors would only move the case to their outage. The mail is shown as a stranger's, which the blocked person could also get from a new address.
The [promises](../../docs/promises.md#2-ordered) have the limit, and `a_restored_device_shows_all_mail_while_…` tests it.
