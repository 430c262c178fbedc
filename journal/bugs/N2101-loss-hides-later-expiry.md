# N2101: loss hides later expiry

Status: a limit, which the [promises](../../docs/promises.md) state

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** Mail that is saved after a loss, and expires unread, is not counted. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. `count_gone` skips numbers up to the cursor of the lost history.

**Not fixed.** Counting again from zero was rejected on paper: where a log survived in part, mail that had been read would be called expired. The member would have to say which expired numbers are new, and keeps nothing of them.

Even those numbers would give no true count. Take two runs after the loss. In one, a sender stores again a text that the reader has. In the other, somebody writes a new one.
Once it has expired, the swarm has erased its ID, and holds the same in both. Whatever counts the second as missed counts the first too. The reader is warned of the loss in both, and counts are right again once it has read to the end.

**Test.** `open_n2101_…`, which is expected to fail.
