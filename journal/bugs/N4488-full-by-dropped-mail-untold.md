# A mailbox that is full of dropped mail does not warn its owner

Status: fixed, but for a limit

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

With a quota of 3 MB, a reader fetched and dropped six files of 900 kB. The seventh was refused, and its sender was told. The reader's `sync` and `status` said nothing. With the default quota this takes 8 GB within 14 days.

**Cause.** Dropped mail is not the cause: a page's word on room already counts it. The owner is warned when a tenth is left, and here a fifth was, which was less than the file. In a repeat of the trial, one more file of 400 kB was taken, and `sync` and `status` then both warned.
A tenth of the default quota holds 15 of the largest messages, so there the warning comes first. Its advice to run `drop` does not help when the mail has been dropped already.

**Fix.** The warning also comes once the largest message would not fit, if half of the quota is used. Its advice now ends with asking the operator.

**Limit.** Under a quota of about 55 MB, a file of over half the quota can be refused unwarned. To warn for that would call an empty mailbox nearly full.
Telling the owner of each refusal was not chosen, since a refusal would then be a write that anybody could cause.

**Test.** `an_owner_is_warned_before_any_file_of_up_to_half_the_quota_is_refused`. `uploads::dropped_files_fill_twice_…` had pinned the bug, by expecting enough room just after a refusal.
