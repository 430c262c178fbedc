# N2100: freed file loses its text (open)

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** After `delete --file` and a loss, the text that was kept is never sent again, and still shows as saved. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. `can_be_sent` is false for a deleted file, so `requeue_message` gives up the whole message.

No fix has been tried, and CI has no test for it yet.
