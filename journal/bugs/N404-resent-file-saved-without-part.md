# N404: a resent file was called saved, though `accept-loss` had given up one of its parts

Status: fixed

**Found by** the tester of the core (a model), and by another as N600.

**How it showed.** One part of a file was damaged in the only surviving copy, and a second `accept-loss` blanked it. The sender sent the file again under its `--id`, and was told `saved`. Nobody could read it.

**Cause.** The head had survived, and a swarm that knows a head's ID stores nothing more under it.

**Fix.** A ledger that replays an inherited log forgets the ID of a head that lacks a part. That head is still served, so its reader hears of a lost file. A resend stores the missing part and a second head, and the reader's first row becomes whole.

**Cost.** One lookup for each inherited part, when a ledger is rebuilt after an accepted loss.

**Tests.** `a_head_whose_part_was_given_up_does_not_stand_in_for_a_resend` in the member, and `regressions/known/resent_file_saved_without_part`.
