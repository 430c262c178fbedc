# N1835: small faults of backups and linked devices

Status: partly fixed

- **Found by:** a model, in the project's own documents.
- **How it showed:** A killed `backup` left its temporary file. Dropped history takes later rows than newer mail on a linked device.
- **Cause:** The file had a name from the start. A linked device reads its mailboxes before the copies, and rows are given in the order stored.
- **Fix:** The backup is written as downloads are: without a name, or under one name that the next write removes. A linked device keeps its first 4,096 rows for the history, which can have no more. Reading the history first would not do, since a mailbox may hold older mail than it has.
- **Test:** Those of `unfinished.rs`, of which none kills a backup; and `dropped_history_takes_earlier_rows_than_newer_mail`.
- **Cost:** A linked device's new mail begins at row 4,097.
- **What is left:** Deleted mail stays in a store that was set aside (`open_n1835_…`). That file is damaged, so no row in it can surely be found, and removing it would lose whatever the repair could not read. A restored device fetches without its blocks while the list's swarm is down, since waiting would keep all mail from it (`flags::open_n1835_…`). Not tried, and without a test: the order of a 0.1 group's posts.
- **A backup that is added to a device in use** takes later rows. With two old messages and one new, `history` was in order. `search` called the old ones the latest, and `fetch --after start` gave the new one first. The feed cannot be mended: a program may hold the new message's token, and would never get what was put before it. A search now goes by [the order of display](../decisions/device/one-letter.md#search-in-the-order-of-display-n1835).
- **Tried:** The next `delete` erased a store from which its repair had lost nothing. The open test passed, but that [lost mail](N2822-delete-erases-a-last-copy.md), and was undone.
