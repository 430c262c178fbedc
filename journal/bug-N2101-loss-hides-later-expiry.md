# N2101: loss hides later expiry (open)

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** Mail that is saved after a loss, and expires unread, is not counted. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. `count_gone` skips numbers up to the cursor of the lost history.

No fix has been tried, and CI has no test for it yet.
