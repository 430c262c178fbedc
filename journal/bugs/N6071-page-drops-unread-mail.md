# N6071: unread mail left the page's list after 1,000 later conversations

Status: fixed

**Found by** the tester of real sizes (a model).

**How it showed.** A coordinator had a colleague's unread message, and a program then wrote to 1,000 people. The page listed no unread mail.

**Cause.** The list holds every conversation that has a stored name, and the latest 1,000 others. A colleague's name comes from the staff book, so colleagues counted among those others. So did everybody whom the worker had merely written to, which also pushed out a stranger's unread mail.

**Fix.** Every conversation with unread mail is listed too. Only strangers are still cut at 1,000, and now only other strangers' unread mail can push one out.

**Cost.** Each listing opens the row of every unnamed conversation that has unread mail, to tell strangers from the rest. That grows with a flood of strangers, and was not timed. A colleague's conversation that has been read still leaves the list after 1,000 later ones, and the staff list or a search finds it.

**Test.** The two tests in `swarmpost-mail`'s `tests/listing.rs`, which failed without the fix.
