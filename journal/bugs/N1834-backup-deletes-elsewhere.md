# N1834: a backup carried a deletion to a device in use

Status: fixed

- **Found by:** the tester of devices (a model).
- **How it showed:** A message was deleted on a phone, whose backup was added to a laptop. The laptop never fetched the message.
- **Cause:** Every home took a backup's list of what was deleted.
- **Fix:** A device that has fetched before passes over that list, the IDs of deleted sent mail, and messages whose time is up.
- **Test:** `a_backup_carries_no_deletion_to_a_device_in_use`.
- **Cost, and what is left:** None. A device that has never finished a fetch counts as restored, even if it was linked.
