# N3023: a backup carried `delete --file` to a device in use

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A laptop deleted a message's file. A phone that had yet to fetch it took the laptop's backup, and never got the file, though the swarm had it.

**Cause.** [N1834](N1834-backup-deletes-elsewhere.md)'s fix knew only deleted messages. One without its file was stored as seen, so its head was passed over.

**Fix.** A device in use takes such a message as a stand-in, as it does one that was ahead of a backlog. The whole message replaces it when its mailbox brings that. Leaving it out would have lost the text of one that was dropped.

**Cost.** Files that the worker sent are not covered. The fix caused [N3280](N3280-head-erases-what-a-backup-brought.md) and [N3281](N3281-stand-in-never-reaches-programs.md).

**Test.** `regressions/device/backup_deletes_file_on_other_device`.
