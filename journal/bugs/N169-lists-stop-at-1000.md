# N169: `history` and `contact list` stopped silently at 1,000 strangers

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** After writing to 1,010 people who were not contacts, an office's lists lacked an earlier request and a block, and said nothing of it.

**Cause.** The commands used the page's list, which is cut so that a flood of strangers cannot make each redraw slow.

**Fix.** They list all. That takes as long as there are strangers, once for each command. The page keeps its limit, which the manual states.

**Test.** `the_lists_leave_out_nobody_behind_a_thousand_strangers` failed before the fix.
