# A member who was added again got a backlog out of order

Status: open

**Found by** the tester of the record of requests (a model). A catch-up was cut, and the member was removed and added again. The newest posts then had rows before the older ones.

**Cause.** When a group is no longer read, what was shown ahead of the cursor is delivered, and the rows that were set aside for the rest are given up. No fix was tried.

**Test.** `known/readded_backlog_out_of_order`, which is expected to fail.
