# N2484: a lost file's size grows when it is deleted

Status: fixed

**Found by** the audit's clumsy worker, once. A member was removed while a file of 150,004 bytes and its long caption still waited, so both were lost to them. After `delete --file`, the file had 207,082 bytes.

**Cause.** `delete_file_of_row` took the length of the kept text from the total, and that text is empty.

**Fix.** It takes the length that the message states. That costs nothing.

**Test.** `a_lost_file_keeps_its_size_when_it_is_deleted`, which fails without the fix.

**The alarm itself was false.** The audit expected the whole caption after any `delete --file`. It now accepts an empty one only if that device had already shown the same row as lost, with no text and the same size.
