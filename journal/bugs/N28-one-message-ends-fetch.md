# N28: one message, or a full disk, ended a follower

Status: fixed

**Found by** the tester of the device (a model). The tester of the field guide (a model) found the refused name.

**How it showed.** A `delete` ended a follower with exit 2, and `delete --file` made it write an empty file. A lost link on a full disk ended it. A file name that the folder refused stopped every `fetch`.

**Cause.** The printer trusted what it had listed at the start of a batch, and every error ended the command.

**Fix.** Each message is read afresh with its file, in one transaction, and looked at again after unpacking, as is whether the home has a passphrase by then. A refused name becomes `file-ROW`, for `save` too.
A follower notes a store or an output that cannot be written, and tries again each second. It still ends if the store is damaged or replaced, or the pass is refused.

**Cost.** One more read for each message.

**Tests.** `a_message_that_is_deleted_while_an_earlier_file_is_written_ends_nothing`, `a_follower_outlasts_a_store_that_cannot_be_written`, `a_name_that_the_folder_refuses_stops_no_mail`,
and `regressions/device/delete_during_fetch`, `device/follower_full_disk` and `field/long_name_stops_fetch`.

The first test of deletion, at a full pipe, passed without the fix: the old printer had not yet listed those messages. It is kept, since the new one has.
