# K42: strangers' text has no disk budget

Status: fixed

**Found by** reasoning from the code.

**How it showed.** Strangers can fill a device with text. A file that its sender packed wrongly counts as delivered, and fails when it is read.

**Cause.** A mailbox has one cursor, so a head is either stored or passed for good. A file is unpacked only when it is read.

**Fix for files.** One of up to 1 MiB is unpacked before it is delivered. A larger one would hold the store for seconds, so it turns lost when `fetch`, `save` or `Client::content` first fails on it. Its parts stay, since a codec may only have lacked memory, and `save` tries again.

**Fix for text.** Strangers may take 8 MiB of the disk's last 32. Then their heads stay in the swarm, no drop takes them, and the worker is warned. Contacts' mail goes on. With room again the mailbox is read anew, and what has expired meanwhile is counted.

**Cost.** Small files are unpacked twice. Mail that waited so comes after later mail from contacts.

**Fix for text while the disk has room.** A budget for all strangers' text would lose mail: an office that never makes contacts of its field workers would reach it, and what waits in the swarm expires.
So only what neither a person nor a program has had counts, up to 250 MB. The budget for strangers' files is not used, since people set that to 0 and still want text.
Measuring reads every unseen row, so it is done only when enough messages have come to reach the limit at the largest size.

**Fix for large files.** The client unpacks each on a thread, and it stays `Downloading` until then. That doubles the time spent unpacking it, about 0.2 s for each megabyte of a JPEG.

**Fix for a trial that is cut short.** Such a file was delivered untried, since trying again at each start would let a stranger's file that exhausts memory end every later run too.
Each trial is now counted on the disk before it begins. After three, the file is lost with a reason that says just that. Its parts stay, and `save` tries again. An orderly exit does not count, or three short commands would have lost a sound file. Holding it instead would have dropped the parts at expiry.

**Tests.** `a_large_file_is_delivered_only_after_a_trial_that_ends`, `a_file_that_its_sender_packed_wrongly_is_lost`, `a_sound_file_that_once_failed_to_unpack_is_not_thrown_away`, `a_file_that_cannot_be_unpacked_costs_only_itself`, `on_a_nearly_full_disk_strangers_text_waits_…` and `strangers_unseen_text_keeps_to_its_budget_…`.
