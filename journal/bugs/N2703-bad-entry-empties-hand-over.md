# N2703: one damaged entry made a hand-over offer nothing

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** One wrong bit in the entry with the epochs. None of the log's 5 sound texts came, and it was marked `handed-over`.

**Cause.** A log with no epochs was taken for an earlier release's.

**Fix.** Only a sound log is. Mail after a damaged entry is also dated by the next time in the log, since that entry may have been a time. The node logs each entry that it cannot hand over.

**Cost.** A damaged log that 0.4.0 set aside is offered too, and may revive expired mail.

**Test.** `known/one_bad_entry_empties_hand_over`.
