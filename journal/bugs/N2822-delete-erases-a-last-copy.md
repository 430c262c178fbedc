# N2822: `delete` erased the last copy of mail that a second repair had lost

Status: fixed

**Found by** a tester of the fixes (a model).

**How it showed.** One repair lost nothing, and a second lost 20 sent messages. The store that the first had set aside still had them, and deleting another message erased it.

**Cause.** A fix for N1835 marked that store as spare. That holds only until the store in use is damaged, removed, or replaced by an older one.

**Fix.** That fix is undone. Clearing the mark at each repair would have missed the last case.

**Cost.** Deleted mail again stays in every store that was set aside, and `delete` says so.

**Test.** `regressions/device/delete_erases_last_copy_after_second_repair`.
