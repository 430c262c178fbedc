# N1828: a backup left out mail that the device showed

Status: fixed

- **Found by:** a model, in the project's own documents. The tester of devices (a model) reasoned the part about damage.
- **How it showed:** Mail that was shown ahead of a backlog was not in the backup. One damaged message failed the whole backup.
- **Cause:** A restored device would have handed such mail to programs before the backlog, so it was skipped. Any error ended the walk.
- **Fix:** Such mail is a change of its own kind. It is restored as a stand-in, which people see and programs do not, and which makes way when the message comes in its turn. Delivering the restored row then would not do, since rows order the feed. Damaged messages are counted, the command exits with 1, and no earlier backup is replaced.
- **Test:** `a_backup_holds_what_is_ahead_of_a_backlog_…`, and `a_damaged_message_costs_a_backup_no_other`.
- **Cost, and what is left:** One more lookup for each message that comes. A stand-in's file is fetched again.

## Stubs

- **How it showed:** A restored device did not send lost mail again, though it had the mail and called it saved.
- **Fix:** A backup has each sent message's stub, the epochs that those were checked against, and the losses that were covered. Without the epochs a device could not ask a shard for those that the map has forgotten, and without the losses it would send dummies for old ones. The stubs are checked as soon as they are in, though the map has not changed.
- **Test:** `a_device_that_is_restored_from_a_backup_sends_lost_mail_again`.
- **Cost:** A stub in the backup for each sent message. If the first device has sent it again already, the swarm or the reader drops the repeat. Notices' stubs are left out.
