# A reader's drop undid an upload that was under way

Status: fixed

**Found by** the tester who checked its record of requests (a model). A reader fetched and dropped small files every 6 s, and a 1.5 MB file from somebody else crossed its link 7.9 times without being saved.

**Cause.** A drop takes the bulk lane up to the last claimed part, and so every unclaimed part before it.

**Fix.** A drop frees no disk, so those parts are still in the log, and the leader renews them when their head comes, as it does [old ones](N3-upload-over-days.md). While a large file is half renewed, a drop frees no parts of that mailbox.
Stopping the drop at the first unclaimed part was the tester's idea. A lane's slots do not say which are claimed, and one abandoned upload would have kept every later dropped file readable.

**Cost.** As for old parts.

**Tests.** `uploads::a_drop_undoes_no_upload_that_is_under_way` and `uploads::a_large_old_upload_is_renewed_in_steps_that_no_drop_undoes` in the member.
