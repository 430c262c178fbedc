# N2484: a lost file's size grows when it is deleted

Status: open

**Found by** the audit's clumsy worker, once. A member was removed while a file of 150,004 bytes and its long caption still waited, so both were lost to them. After `delete --file`, the file had 207,082 bytes.

**Cause.** `delete_file_of_row` takes the length of the kept text from the total, and that text is empty. It should take `text_bytes`. That was not tried, and there is no test.

**The alarm itself was false.** The audit expected the whole caption after any `delete --file`. It now accepts an empty one only if that device had already shown the same row as lost, with no text.
