# N2103: restore revives expired mail (open)

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** A restore of every node makes senders store mail again that had long expired. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The restore takes the served time back, so every later stub counts as unexpired.

No fix has been tried, and CI has no test for it yet.
