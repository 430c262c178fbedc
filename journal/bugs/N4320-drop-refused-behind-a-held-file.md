# N4320: a mailbox with a lock could not be emptied while a file was held back

Status: fixed

**Found by** a test of full mailboxes, when a cheaper waking ended its sync before a download.

**Cause.** A drop that must stop short first asks what has expired. That is a fetch, and it was signed with the key that drops. Under a lock, which all staff have, that is the phrase's key, and it may not fetch. So `drop` failed with "only the mailbox's owner may do that".

**Fix.** The fetch is signed with the key that reads.

**Test.** `devices::staff_drop_their_mail_up_to_a_file_…`.
