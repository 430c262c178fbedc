# N1835: small faults of backups and linked devices

- **Found by:** a model, in the project's own documents.
- **How it showed:** A killed `backup` left its temporary file. Dropped history takes later rows than newer mail on a linked device.
- **Cause:** The file had a name from the start. A linked device reads its mailboxes before the copies, and rows are given in the order stored.
- **Fix:** Only the first is fixed. The backup is written as downloads are: without a name, or under one name that the next write removes.
- **Test:** Those of `unfinished.rs`; none kills a backup. `open_n1835_…` shows the rows, and is expected to fail.
- **Cost, and what is left:** Not tried: the order of a 0.1 group's posts, a fetch without blocks while the list's swarm is down, and deleted mail in a store that was set aside.
