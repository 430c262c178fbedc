# N2103: restore revives expired mail (open)

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** A restore of every node makes senders store mail again that had long expired. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The restore takes the served time back, so every later stub counts as unexpired.

**Not fixed.** No restored node knows how long the lost future was served. Wall clocks cannot tell that from an outage, in which mail must not age, so using them would lose waiting mail. The operator's folder has a lower bound, which was not tried.

**Test.** `open_n2103_…`, which is expected to fail.
